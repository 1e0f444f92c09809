# Old files reached the next owner of a ticker

- **Found by:** A tester of the back office (a model).
- **How it showed:** A file of expiries that was loaded again settled the new company, and an old schedule gave it the old company's row.
- **Cause:** Both read the name as it is now.
- **Fix:** A schedule uses the names of its `stated_at`. An expiry is a duplicate if it plainly repeats the former owner's, and is refused if it could be either's. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.anOldSettlementDoesNotSettleTheNextOwnerOfATicker`, `aScheduleUsesTheNamesOfItsTime`.
- **Cost:** The new company may have to be settled under another name.
