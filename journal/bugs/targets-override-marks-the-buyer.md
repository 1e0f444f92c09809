# A merged stock's override marked its buyer

- **Found by:** A tester of the back office (a model).
- **How it showed:** An override of the target at 40 became the mark of a buyer that traded at 80. Releases and confirmations did likewise.
- **Cause:** Each kind of input had its own check of the name, and these had none.
- **Fix:** `DatedNames` refuses every such input in one place, and a what-if refuses the name too. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.noFirmWideInputUnderTheTargetsNameChangesTheBuyer`.
- **Cost:** None.
