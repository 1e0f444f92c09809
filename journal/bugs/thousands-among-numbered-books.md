# An unquoted `1,500` was read as 1 in book 500, and a plain `50,450` was refused

- **Found by:** A tester of the file readers (a model).
- **How it showed:** The first passed if any other row had a numbered book. The second was a position at its own price.
- **Cause:** Any number in a column vouched for every other, and a stock's price vouched for nothing.
- **Fix:** A book's number is vouched for only by the same number. A position's price within 10% of the defined one settles its row, if no row's last cell is empty.
- **Test:** `UnclearFilesTest.norAmongNumberedBooks` and `aStocksPositionAtItsOwnPriceIsRead`.
- **Cost:** A file may need `--ragged-rows` if a book of three digits has only small quantities. A short row is still misread if its last three digits fit the next column, as any do in a column that is not read.
