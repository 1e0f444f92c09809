# A header record refused its file

- **Found by** a tester of the clients (a model).
- **How it showed.** `HDR,20270107,001` above `account,instrument,quantity` "looks like a row". Release 0.4.0 loaded the file.
- **Cause.** The check for rows above the header asked only for filled cells and a figure.
- **Fix.** A line is a title if its first cell ends with a colon, or is `HDR` or `HEADER` and it has a date where no row would. The label alone won't do, as an account or a stock may have that name.
- **Test.** `ControlTotalsTest.aHeaderRecordIsNoRow`, and `whatMayBeARowIsNotTakenForAHeaderRecord` for the other side.
- **Still refused.** `Firm,1234` above `account,cash`, which is also a good row for an account called Firm.
