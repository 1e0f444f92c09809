# A dividend hid a correction that was on its way

- **Found by:** A tester who checked a record of clients' requests (a model).
- **How it showed:** Of 40 stocks that were corrected as they went ex, up to six kept the misprint, fresh.
- **Cause:** The lowered misprint and the correction were both dated a nanosecond after the tick, and the higher won.
- **Fix:** When a mark is lowered from a price that a site's copy has seen corrected, the site disputes it, and sends the correction again with a later date.
- **Test:** `CorrectionsTest.aDividendHidesNoCorrection`.
- **Cost:** Such a correction applies a round trip later.
