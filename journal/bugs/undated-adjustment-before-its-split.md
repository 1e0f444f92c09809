# An adjustment with no time came before its split

- **Found by:** a tester of options (a model).
- **How it showed:** After a reverse split, an exercise got 1,000 shares for 100: equity 1,110,000 for 30,000.
- **Cause:** The row was dated at its load, and the split then took the option for adjusted.
- **Fix:** A row with no time is refused unless its option owes terms.
- **Test:** `OwedTermsTest.aRowWithNoTimeNeedsItsActionFirst`.
- **What failed:** Flagging when the split comes leaves no way to put it right, since the row can't be dated back.
- **Cost:** To adjust an option that is not flagged, a row needs `effective`.
