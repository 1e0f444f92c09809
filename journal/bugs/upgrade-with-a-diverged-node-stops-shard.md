# A node that had diverged unnoticed stopped all three after an upgrade

- **Found by** a tester of these fixes (a model).
- **How it showed.** At the first checkpoint two agreed and the third differed. Each replayed to the same result, and none answered again.
- **Cause.** My [rule for outvoting](../disputes.md#whose-hash-counts) needs an earlier hash in common, and that node had never been compared.
- **Fix.** Two that agree, and have each replayed from a snapshot of their own making, are a majority too.
- **Test.** `DisputesTest.twoThatHaveBothReplayedFromTheirOwnSnapshotsOutvoteTheThird`.
- **Cost.** Such a shard answers nothing for 10 s and three replays.
