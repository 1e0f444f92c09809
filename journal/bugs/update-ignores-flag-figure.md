# An update was not sent after a flag event

- **Found by:** A tester of the HTTP API under load (a model).
- **How it showed:** A shortfall fell by 16% from the figure in a `flag` event, and no update came.
- **Cause:** Only crossings were noted as told.
- **Fix:** Flagged accounts are noted too.
- **Test:** `CallOrderTest.anUpdateIsDueByTheFigureOfAFlagEventToo`.
- **Cost:** Nothing that was measured.
