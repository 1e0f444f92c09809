# Undated cash was dropped as the copy of an opening balance

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** A movement with no time, and with a foreign opening balance's number and amount, was a plain `duplicate`.
- **Cause:** Any foreign cash with no time counted as an opening balance.
- **Fix:** The copy must have the purpose `opening`. Any other undated repeat flags its account. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.onlyAnOpeningBalanceRepeatsAnOpeningBalance`.
- **Cost:** A file of opening balances that is loaded twice without that purpose flags its accounts.
