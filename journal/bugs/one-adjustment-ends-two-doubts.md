# One adjustment ended two actions' doubt

- **Found by:** a tester of options (a model).
- **How it showed:** After a split and a later special dividend, the split's terms ended the flag. An assignment gave 45,000 for 30,000.
- **Cause:** An option had one doubt, with no record of what raised it.
- **Fix:** It owes terms for each action, and a row answers only the latest up to its time. A row that would shut out an earlier action's is refused.
- **Test:** `OwedTermsTest.eachActionNeedsItsOwnTermsInTurn` and `aLaterActionsTermsDoNotAnswerAnEarlierOneThatComesLate`.
- **Cost:** A row that is dated a little after its action, and is loaded before it, leaves a flag to confirm.
