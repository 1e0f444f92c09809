# A file from another cluster made a node refuse its partner

- **Found by:** A tester of the fixes (a model). It was a regression from [the new `NAME.peer-starts`](cut-off-machine-vouches-for-an-empty-disk.md).
- **How it showed:** With site c dark, a1 was replaced by a host that still had that file from a trial cluster. It refused b1, which alone had the latest fill, and told the operator to turn b1's machine off for good.
- **Cause:** The file did not say which cluster its numbers were from, and every cluster begins in era 0.
- **Fix:** The file names its cluster, and any other cluster ignores it.
- **Wrong guesses:** That an upgrade, a rollback, a restore, a recovery, a reshard or a conversion to nine voters would do the same. Real processes went through each once, keeping their files, and then lost each survivor's disk with a site dark. Every node came back.
- **Test:** `PeerStartsFileTest`, which failed without the fix.
- **Cost:** One more line in the file.
