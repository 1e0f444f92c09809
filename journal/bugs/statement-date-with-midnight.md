# A statement's date with midnight after it was the start of the day

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** `--apply` booked the whole day's trades again.
- **Cause.** Any time of day made the cell an instant.
- **Fix.** Midnight in a column could be either end of the day, so it is refused unless `--as-of` says which.
- **Test.** `UnclearFilesTest.everyDateOfAStatementMustAgree`
- **Cost.** A program that writes a true midnight into `as_of` must also give `--as-of`.
