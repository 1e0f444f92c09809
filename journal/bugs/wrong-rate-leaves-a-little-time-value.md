# A wrong interest rate passed if it left a little time value

- **Found by:** A reader of the documented assumptions (a model).
- **How it showed:** With a rate of 0 for 4.5%, a put at 605 implied a volatility of about 5%, and a hedged fund was charged far too little.
- **Cause:** Only a mark with no time value at all was doubted.
- **Fix:** With a stated rate, a mark is doubted if it implies under half of an ordinary volatility. A wrong rate that leaves more still passes.
- **Test:** `ModelFitsTheMarkTest.aWrongRateThatLeavesALittleTimeValueIsFlaggedToo`.
- **Cost:** More European options in the money take the slow check, if their underlying states a rate.
