# A statement from 0.2.0 let a correction count twice

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Equity was 600,000 for 550,000.
- **Cause:** No record of a break was taken for no break.
- **Fix:** At the upgrade, earlier statements are taken to have had breaks.
- **Test:** `MayBeStatedTest.statementsFromBeforeTheUpgradeMayIncludeAnything`.
