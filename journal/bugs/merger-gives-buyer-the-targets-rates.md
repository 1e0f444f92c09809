# A merger gave the buyer the target's rates

- **Found by:** a tester of the back office's files (a model).
- **How it showed:** A buyer at 50% and a target at 25% merged share for share. The buyer's holder then needed 2,500 for 5,000, with no flag. So too if the day's file had defined a new symbol before the change came.
- **Cause:** Where neither stock has had an action, the row may be a plain change of symbol, so the old name keeps its id and its terms. No risk term was compared.
- **Fix:** `ReplacedRates.merge` doubts each term that differs, as if an old row had displaced the other name's. Loading that name's row again ends the flag, and so does a confirmation. The same holds for an alias that merges.
- **Test:** `OldTermsOfOthersTest.aMergerThatTakesATermFromItsBuyerIsFlaggedUntilItIsBack`, and the three after it.
- **Not chosen:** A refusal, as a `group` can't be unset, so some pairs could never be made to agree. Taking the new name's terms, as they may be only the defaults of a bare definition.
- **Cost:** A merger of two stocks with no action and different terms flags all their holders until a row changes the term back, or a confirmation. [A bare new symbol](new-symbol-flags-its-whole-class.md) can flag a whole class.
