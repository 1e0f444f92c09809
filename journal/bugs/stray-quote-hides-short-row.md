# A stray quotation mark hid a short row

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** A file with two ditto marks booked 11 shares for 111, with exit 0.
- **Cause:** A hidden row had to reach the last column that is read, but a row may leave out empty cells at its end.
- **Fix:** It need only reach the last required column.
- **Test:** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`.
- **Cost:** None.
