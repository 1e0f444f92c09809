# A late close left an opening price as the mark, with no flag

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A hand-priced stock split, got a new opening price and went ex. Its close from before the split came last, and equity was 124,000 for 120,000. The report had a rename too, but none is needed.
- **Cause:** The close counted as the stock's first tick, which ended or prevented `undated_price`. But it priced only the old shares, and no dividend lowers an opening price.
- **Fix:** Any tick replaces the opening prices of later shares too, so every order gives the same mark. Keeping the flag, as was suggested, would have missed a close that comes before the dividend.
- **Test:** `JoinedHistoryTest.soIsOneThatComesAfterThem` and the next.
- **Cost:** Each tick of an instrument that has split looks up its era once more. This was not timed.
