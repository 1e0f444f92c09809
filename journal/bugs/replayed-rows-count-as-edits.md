# Old rows that Java replayed one at a time counted as edits

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** Each undated row replaced newer terms.
- **Cause:** A node took any lone undated input for an edit.
- **Fix:** A whole row is an edit only through `Stated.asEdit`. [Partial changes followed](replayed-changes-count-as-edits.md). See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aWholeRowThatComesAloneIsNoEdit`.
- **Cost:** A program that edits by sending a whole `Instrument` or `Account` must mark or date it.
