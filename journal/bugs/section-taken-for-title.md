# A file's first section was taken for its title

- **Found by** a tester of the back office (a model).
- **How it showed.** Rows were dropped with exit 0, and `--apply` then deleted those holdings.
- **Cause.** The header was the best of the first 31 rows, and all above it was skipped unread.
- **Fix.** A skipped row that is mostly known column names, or that has every required cell and a figure, refuses the file. That also catches a file that was sorted with its header. The number of skipped rows is printed.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
- **Cost.** A title row that looks like a row must be removed.
