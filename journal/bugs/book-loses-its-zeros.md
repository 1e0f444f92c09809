# An opening was doubled when a spreadsheet dropped its book's zeros

- **Found by:** a tester of the back office (a model).
- **How it showed:** A file with book `001` was saved by a spreadsheet and loaded again. The account held the position in book `1` too, with exit 0 and no flag.
- **Cause:** A holding is known by its book's exact name.
- **Fix:** A position is refused if the account has opened, or has waiting, the same quantity in a book that differs only by case or leading zeros. Another quantity is a book of its own.
- **Test:** `RepeatedOpeningTest.aRowThatASpreadsheetMayHaveChangedIsRefused`.
- **Cost:** Two real books with such names and equal positions need another name for one.
