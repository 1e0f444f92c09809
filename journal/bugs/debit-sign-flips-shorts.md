# `--debit-sign minus`, given for the cash file, turned a statement's shorts into longs

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My option applied to both files of `reconcile`.
- **Fix.** It applies only to money. A column of shorts must have one sign throughout.
- **Test.** `UnclearFilesTest.theSignOfDebitsSaysNothingOfShorts`
