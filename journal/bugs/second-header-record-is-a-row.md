# A second header record was loaded as an account

- **Found by:** a tester of the back office's files (a model).
- **How it showed:** In two joined files, the second `HDR,20270107` became an account HDR with 20,270,107 of cash. `HDR,07-Jan-2027,001` refused a sound file.
- **Cause:** A header record was looked for only above the first header, and only with a date in digits.
- **Fix:** Among the rows it is a bad row. Its date may have a month's name.
- **Test:** `ControlTotalsTest.aHeaderRecordAmongTheRowsIsABadRow` and `aHeaderRecordIsNoRow`.
- **Cost:** An account that is called HDR, with cash that reads as a date, must write that with a decimal place.
- **Left:** A date of six digits, which a tester of this fix (a model) saw load as a row. `aHeaderRecordWithAShortDateIsABadRow` is expected to fail.
