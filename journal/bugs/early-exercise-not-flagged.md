# A short American option was charged too little, with no flag

- **Found by:** A reader of the documented assumptions (a model).
- **How it showed:** A put of two years needed 692, where a tree gives 813.
- **Cause:** The model leaves out early exercise.
- **Fix:** Its sellers are flagged `early_exercise` until it has a vector. See [the design](../formulas.md#early-exercise-is-flagged).
- **Test:** `ModelFitsTheMarkTest.aShortAmericanOptionIsChargedWithinTheToleranceOfATreeOrFlagged` and the next.
- **Cost:** Each time that an American option is anchored, a look at its underlying's rates, and up to one calibration if it states any. This was not timed. A firm that states rates for stocks or futures needs vectors for many options.
