# Old rows that Java replayed one at a time counted as edits

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** Each undated row replaced newer terms.
- **Cause:** A node took any lone undated input for an edit.
- **Fix:** A whole row is an edit only through `Stated.asEdit`. A lone partial change or release still declares an edit by its form, so the manual's programs go on working. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aWholeRowThatComesAloneIsNoEdit`.
- **Cost:** A program that edits by sending a whole `Instrument` or `Account` must mark or date it.
