# Two copies of a session flagged each other's spreads

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** A tenth of the accounts had conflicts or rejected busts. It came with [the shards' traces](../spreads-across-nodes.md).
- **Cause:** A node asked whether a leg was paired at the start of its batch, and whether its twin was later. In between the other copy had saved that very pair. A leg that the other copy had paired first was also struck off, before its twin had come here.
- **Fix:** If the first candidate is taken, the leg and all candidates are looked up again in one query. A leg is struck off only by a twin that has come.
- **Test:** `AnySpreadTest.soDoesASecondCopyThatBooksBetweenAnyTwoLookUpsOfTheFirst`. It failed 10 of 400 seeds before, and about 1 in 100 with the new look-up alone.
- **Cost:** One more query where the copies meet.
