# A vector survived a change of its option's terms

- **Found by:** A reviewer of the code (a model).
- **How it showed:** After a strike was corrected from 60 to 100, a seller needed 10,000 for 105,303.
- **Cause:** Nothing tied a vector to the terms that it was for.
- **Fix:** A change of the payoff ends the vector, and supersedes earlier rows. So does an adjustment that is more than a ratio. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aVectorEndsWithItsOptionsTerms` and `aVectorEndsWhenAnAdjustmentLowersTheStrike`.
- **Cost:** A vector for new terms must be loaded after them.
