# A statement's dates were not compared

- **Found by** a tester of the back office (a model).
- **How it showed.** Today's positions with yesterday's cash booked a purchase twice, and an old file under a later `--as-of` undid a day.
- **Cause.** Today's date was dropped before the files were compared, and the option hid the column.
- **Fix.** `StatedCutOff.agreed` compares everything that is stated, for `load` too, and takes the most exact. A time agrees with a date until 12 hours after it, since a statement of New York is cut on the next day in UTC.
- **Test.** `UnclearFilesTest.everyDateOfAStatementMustAgree`
- **Cost.** A `Report Date` that is the day of printing needs `--ignore-column`.
