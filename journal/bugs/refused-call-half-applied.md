# A 400 left 256 of 300 rows in force

- **Found by:** A tester of the clients (a model).
- **How it showed:** The last of 300 instruments changed a held multiplier.
- **Cause:** The call took two batches, and the second's refusal was given to the call. A shared batch also failed other callers' good fills.
- **Fix:** A refused batch is sent again in halves, so only the row at fault is `refused`, and the reply is 422. See [the design](../final-outcomes.md).
- **Test:** `OutcomesTest.aLongCallWithOneRefusedRowMarksItAndAShortOneChangesNothing`, and the two `onlyThe...` tests.
- **Cost:** Later batches can pass the rows of a batch that is being halved.
