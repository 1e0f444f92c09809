# A target's alias that was loaded again became the buyer's

- **Found by:** A tester of the fixes to names and joins (a model), on real nodes.
- **How it showed:** After a merger, an old file of aliases was loaded again. A price under the target's alias then marked the buyer, with no flag. No release had this bug.
- **Cause:** The repeat passed for a buyer's takeover of its target's name. Only changes of symbol had a guard.
- **Fix:** A row that names the target, and an alias that leads to the same stock, is a duplicate.
- **Test:** `DatedNamesTest.aTargetsAliasThatIsLoadedAgainStaysTheTargets`.
- **Cost:** None.
