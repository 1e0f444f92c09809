# A renamed stock lost its schedule row at the next load

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** The new name had a dividend to come. After the rename, the same schedule was loaded again, and the requirement fell from 60,000 to 25,000.
- **Cause:** Such a rename was booked as a merger, so the old name counted as a bought stock's.
- **Fix:** The dividend passes to the old name. If the new one must survive, the rename is stored as one. A row that version 6 moved keeps its stock. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.theOldNameStaysTheStocksOwnWhateverIsAnnouncedUnderTheNew`, `aRowThatFollowedARenameUnderVersion6OutlastsAReload`.
- **Cost:** None.
