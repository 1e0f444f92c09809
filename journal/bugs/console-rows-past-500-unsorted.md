# Rows past 500 were out of order

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** Far down the list, the order was by name.
- **Cause:** A ranking read 500 rows, and gave all the others one rank.
- **Fix:** Those keep their last order, and scrolling down ranks as far.
- **Test:** `ConsoleMarksTest.rowsFarDownAreWorstFirst`.
- **Cost:** A page that is far down, or filtered, reads longer rankings.
