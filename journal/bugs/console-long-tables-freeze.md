# Long tables froze the page

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** Near with 12,005 rows hung it.
- **Cause:** Every row was laid out.
- **Fix:** `PagedTable` shows 500 at a time.
- **Test:** `ConsoleMarksTest.aLongTableIsShownAPageAtATimeAndSaysItsAge`.
- **Cost:** Nothing that was measured.
