# `€ Amount` and `Amount (₪)` were loaded as dollars

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** A sign counted only as the last word, and only if it was one of six.
- **Fix.** Any sign but the dollar counts, anywhere in the heading. One that is not known refuses the file.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
