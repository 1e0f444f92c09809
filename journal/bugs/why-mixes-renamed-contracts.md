# `why` mixed up contracts that a split had renamed

- **Found by:** a tester of options (a model).
- **How it showed:** Over a split in which no value moved, three calls showed +41,000, -21,000 and -20,000.
- **Cause:** The parts from before and after were paired by name.
- **Fix:** They are paired by instrument, through mergers and up to its forgetting.
- **Test:** `ActionsAuditTest.whyFollowsAContractWhoseSymbolASplitGivesToAnother`.
