# A late copy of a merger's ratio split the buyer

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -249).
- **How it showed:** After a merger in which either stock had changed its symbol, a second vendor's copy of the ratio was saved as a split of the buyer. Equity was -9,200 for -1,840, with no flag.
- **Cause:** The test for a merged name looked for an instrument that was defined under the present symbol, and none is after a change.
- **Fix:** It also asks whether the name was a bought stock's.
- **Test:** `ActionOrderTest.aLateCopyOfAMergersRatioDoesNotSplitABuyerThatWasRenamed`.
