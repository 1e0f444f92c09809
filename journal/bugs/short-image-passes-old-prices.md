# A short image made old prices fresh

- **Found by:** A tester of prices (a model).
- **How it showed:** A feed of 300,000 stocks came back with an image of one. The others' holders were fresh for 2 s.
- **Cause:** The watermark was journaled at once, and the omitted instruments were dropped afterwards.
- **Fix:** The watermark waits for the last of the drops.
- **Test:** `OmissionsTest.aFeedThatReturnsWithAShortImageMakesNothingElseFresh`.
- **Cost:** See [the design](../price-order.md#cost).
