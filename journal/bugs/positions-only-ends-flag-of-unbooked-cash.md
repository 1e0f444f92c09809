# A statement of positions ended the flag for unbooked opening cash

- **Found by:** A tester of the fix for [a refused row of an opening](complete-ends-flag-of-a-refused-row.md) (a model).
- **How it showed:** An opening loan of 70,000 was a conflict. After `reconcile --positions-only`, equity was 80,000 for 10,000, with no flag.
- **Cause:** Any statement ended the doubt about an opening's rows.
- **Fix:** Only one with cash does, as for `unbooked_opening`. See [when a doubt may end](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.soDoesCashThatConflicts`.
- **Cost:** None.
