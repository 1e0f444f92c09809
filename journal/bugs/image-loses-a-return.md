# A periodic image lost a price's return within one second

- **Found by:** A tester of the price desk's fixes (a model).
- **How it showed:** A feed with whole seconds printed 70, 90 and 70. One site sent the last in an image, and the others conflated the 90 away. The mark stayed at 90 with no flag, which hid a shortfall.
- **Cause:** `Ties` took any image that went back to a replaced price for a cache's, even in unbroken sequence.
- **Fix:** Such an image is an ordinary tick if the copy's previous watermark was still within the period that the tick's date stands for.
  Trusting every image in sequence is simpler, but lets a cache that missed a correction undo it at any later time.
- **Test:** `WholeSecondsTest.anImageInSequenceMayGoBackToAnEarlierPriceOfThePresentSecond`.
- **Cost:** Within that period, at most a second, an image in sequence from a stale cache can undo a correction, as it could under version 6's release.
