# A slow link hid the age of a symbol that only one site had

- **Found by:** A tester of prices (a model).
- **How it showed:** With 2 s of delay, the other sites gave its price an age of 30 ms.
- **Cause:** The age came from the leader's watermark, which did not cover the symbol, and a peer's report counted however late it came.
- **Fix:** The feed goes by the watermark that came with the supplier's ticks. If that falls 100 ms behind, the symbol is dropped, and that site's mentions do not count.
- **Test:** `OmissionsTest.aSymbolThatOnlyTheFarSiteHasIsNeverYoungerThanItsLink`.
- **Cost:** See [the design](../price-order.md#cost).
