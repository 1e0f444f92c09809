# An edit of `liquid_quantity` was converted with no report

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** After a split, a Java edit to the replaced figure changed nothing, and was a plain `duplicate`.
- **Cause:** Only rows with a `stated_at` were checked.
- **Fix:** The edit is reported too. Refusing it was tried, and kept a resent edit from reaching a recovered shard. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.anEditBackToTheLiquidQuantityThatASplitReplacedIsReported`.
- **Cost:** None.
