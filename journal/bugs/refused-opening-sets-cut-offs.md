# A refused opening set other accounts' cut-offs

- **Found by:** A tester of the clients (a model).
- **How it showed:** One mistyped `as_of` gave a 400, and another account's earlier fills were then held back.
- **Cause:** Cut-offs are journaled first, and one refusal among them failed the call.
- **Fix:** Only that account's rows are `refused`, with 422. A call that has saved cut-offs or flags is never answered 400, a malformed `after` is found before anything is sent, and `reconcile/apply` answers 422 once it has begun. See [the design](../final-outcomes.md).
- **Test:** `OutcomesTest.aRefusedCutOffCostsOnlyItsOwnAccountsRows` and `noRouteSavesAnythingOfACallThatItAnswersWith400`.
- **Cost:** Nothing that was measured.
