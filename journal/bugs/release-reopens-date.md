# A trade that left suspense opened its dropped date again

- **Found by** a tester of the core (a model).
- **Showed as:** the same doubling as [after a dismissal](dismissal-reopens-date.md), when an account was defined after the ticker of its waiting trade had changed hands.
- **Cause:** `Reports.placeAgain` called the same `put`.
- **Fix:** the same floor, which no caller can pass.
- **Test:** `KeptDatesTest.aTradeThatLeavesSuspenseDoesNotOpenADroppedDate`.
- **Cost:** none.
