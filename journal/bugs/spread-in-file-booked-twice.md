# A spread's legs were unknown by their summary's ExecID

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The day's file doubled each leg.
- **Cause:** They were saved only as `ExecID/1` and so on.
- **Fix:** The ExecID is an alias on each side, and stands for all the legs there. A summary that finds a file's rows under it is rejected.
- **Test:** `BookerTest.aSpreadsLegsAreKnownByTheirSummarysExecId`.
- **What failed:** With the alias alone, a bust that names the summary and is not marked as one would undo a single leg. The shard refuses it.
- **Cost:** Nothing.
