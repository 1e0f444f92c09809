# A bust's own figures were never compared

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A bust of 200 undid 1,000, and one in MSFT undid IBM.
- **Cause:** They were not read.
- **Fix:** They go ahead of the bust in a `ReportDetails`, which the shard compares when the bust finds its trade, in either order.
- **Test:** `BookerTest.aBustThatMisstatesItsTradeUndoesNothingInEitherOrder`.
- **Cost:** One more record for each bust.
