# A refused load had set some cut-offs

- **Found by:** the README's known issues, which a model wrote.
- **How it showed:** Accounts before the refused one had the new cut-off and no rows.
- **Cause:** Cut-offs were judged as they were set.
- **Fix:** All are first sent as trials, which change nothing. A race with another load can still refuse one afterwards.
- **Test:** `StatementApiTest.oneRefusedCutOffLeavesTheOthersUnset`.
- **Cost:** Each cut-off is journaled twice.
