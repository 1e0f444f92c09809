# An id that a spreadsheet had rounded was taken as an identity

- **Found by** a tester of the back office (a model).
- **How it showed.** Three trades became one, or were booked beside their true ids.
- **Cause.** Any text was an id.
- **Fix.** A name with an exponent is refused in any column. An id or a number with only zeros after its fifteenth digit is refused, unless another in the file has all its digits. Judging each id alone would have refused a tenth of all honest ids of 16 digits. Lost leading zeros can't be seen.
- **Test.** `UnclearFilesTest.anIdThatASpreadsheetRoundedIsRefused`
- **Cost.** A file whose long ids all end in zeros needs `--exact-ids`.
