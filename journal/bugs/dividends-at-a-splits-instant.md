# A dividend at the very time of a split was left in the mark

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seeds -17764, -37472 and -116355).
- **How it showed:** Equity was 6,008 for 5,938 until the next price, with no flag. It took a second dividend, or a reversal.
- **Cause:** A lowered price in the new shares is dated at the split at the earliest, so after one dividend it looked like a price from after the ex time.
- **Fix:** A price that is only the old one, converted and lowered, is worked out again, and dividends of one instant lower it together.
- **Also:** That price made an option's adjustment drop its trusted quote, so a true fill was flagged as far from the mark (seed -160688). It no longer counts as a price in the new shares.
- **Test:** `ActionOrderTest.aSplitGoesBeforeTheDividendsOfItsInstant`, and `RareWeeksTest`.
