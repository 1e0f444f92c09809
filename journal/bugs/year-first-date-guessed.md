# `27/01/05` was read as 2005

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** A dividend was saved, fell before every cut-off, and was never charged.
- **Cause.** Only the form with hyphens was known to be unclear.
- **Fix.** Any date whose first two digits could be a year of the last ten, or a later one, needs the file or `--date-order` to settle it, and that option has `ymd`. A short year over ten years ago is refused. Refusing every short year would have broken `15/01/27`, which has one sensible reading.
- **Test.** `UnclearFilesTest.aYearOfTwoDigitsIsNotGuessedAt`
- **Cost.** A file whose only dates are like `26/01/27` needs `--date-order dmy`.
