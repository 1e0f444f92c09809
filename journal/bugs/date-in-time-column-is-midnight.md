# A date alone in `time` was midnight

- **Found by** a tester of the back office (a model).
- **How it showed.** A buyer on the ex date was paid the dividend, and new shares were split again: 110,000 for 100,000, with no flag.
- **Cause.** `Dates` had one method for date columns and another for time columns. The second gave midnight to a cell with no time of day, and the row then counted as having its time.
- **Fix.** `Dates.read` returns what the cell holds, and `RowTime` decides what that means for every column. A date alone is 16:00, and is announced as an unknown time. The same mistake was in `fill_time`, in `prices`, and in `executions` with no time, which ignored `--time-zone`.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
- **Cost.** None.
