# Loading an opening again ended a later statement's `undated_opening` flag

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as cash that was 50.50 off. The account had been flagged for that, until its opening positions were sent again.
- **Cause.** Any cut-off from before the doubted inputs ended the doubt, even one that a statement had replaced.
- **Fix.** A cut-off that is older than the account's ends nothing.
- **Test.** `LateStatementTest.loadingTheOpeningAgainEndsNoDoubtAboutALaterStatement`
