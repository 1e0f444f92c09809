# Two old copies on new machines lost fills

- **Found by:** the developer of [the high-water note](unmarked-copies-lose-fills.md) (a model), by reading.
- **How it showed:** A copy by another tool started as sound on a machine with no note. Two of them and a third disk that had been dark elected a leader that lacked saved fills.
- **Cause:** A missing note was taken for a move, since a move looks the same.
- **Fix:** A folder that this release has started, and whose note is missing or blank, starts as damaged. A true move takes its note along. The first note is synced before the folder counts its first start, so a power cut can't lose it.
- **Test:** `OldCopyTest.anotherToolsOldCopyIsKnownOnANewMachine`, and the one after it.
- **Cost:** One node that is moved without its note catches up like any restored one. Two that are moved together without theirs need a recovery. So do all three after a power cut, if their cluster's folders are writable but are not kept.
- **What stays open, and why no fix is possible.** Take two histories with C dark. In one, A and B lose their power at some moment, and start again. In the other, images of both machines are taken at that moment, they run on and
  save a fill, and the images are put back. All three machines then have the same bytes in both, and the first is a power cut, after which the shard must serve. The same holds for a copy that 0.4.0 last ran, which looks like the upgrade,
  and where the cluster's folder can't be written. `OldCopyTest.anOldCopyThatComesWithItsNoteIsKnown` is expected to fail.
