# A parent that forked again never took its child's numbers

- **Found by** a tester of these fixes (a model).
- **Showed as:** a lead from the code, which two runs on real processes did not show: after a recovery from a backup older than a reshard, a new number could be saved in both shards.
- **Cause:** the fork assumed that the child counts on from the parent's count, which the recovery had moved far ahead.
- **Fix:** during a recovery it assumes nothing.
- **Test:** `NumberExchangeTest.aParentThatForksAgainInARecoveryHearsItsChild`.
- **Cost:** none.
