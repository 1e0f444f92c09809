# An opening from before a merger lost a position

- **Found by:** A tester of the back office (a model).
- **How it showed:** An account opened with 100 of the target and 100 of its buyer, after their merger. The second row was a `duplicate`, and equity was 8,000 for 16,000.
- **Cause:** The target's row opened or filled the buyer's lot, by which the buyer's own row was then judged.
- **Fix:** The target's row opens its own lot, and reserves the buyer's as it moves there. The first fix missed a merger that comes between the two rows, which the property test showed. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.anOpeningFromBeforeAMergerKeepsBothStocks`, `NamesInFilesIT`.
- **Cost:** Opening positions in a buyer take the slower path.
