# Two equal lots in one call counted once

- **Found by:** A developer (a model), after the same fault in files.
- **How it showed:** Two equal rows for one position were answered `saved` and `duplicate`.
- **Cause:** A shard takes an equal opening for a repeat.
- **Fix:** `ListChecks` refuses a list that opens a position twice, before any of it is sent. The handler form has no check of the whole list.
- **Test:** `OutcomesTest.twoRowsForOnePositionRefuseTheCallEvenIfTheyAreEqual`.
- **Cost:** Nothing that was measured.
