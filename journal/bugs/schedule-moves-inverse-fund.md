# A schedule moved an inverse fund the wrong way

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A short holder needed 160,000 for 500,000. A row for an index did not reach its leveraged funds either.
- **Cause:** `HouseTerms` applied the leverage by itself, and never exchanged the moves.
- **Fix:** A fund follows the schedule's moves for its index. See [the design](../formulas.md).
- **Test:** `EqualTermsTest.aFundFollowsTheMovesThatAScheduleGivesItsIndex`. It shows the old result under version 6 first.
- **Cost:** None. The first try let an exchanged move down pass 100%, which `BookEqualsReferenceTest` caught.
