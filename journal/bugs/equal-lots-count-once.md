# Two equal lots counted once

- **Found by** a tester of the back office (a model).
- **How it showed.** Two lots of 1,000 opened as 1,000, with exit 0.
- **Cause.** Rows with one key passed if they had the same content.
- **Fix.** Two rows for one position refuse the file.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
- **Cost.** A file that repeats a row must lose the repeat.
