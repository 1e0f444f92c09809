# A load through the handler form raised false breaches

- **Found by:** A tester of the clients (a model).
- **How it showed:** Five solvent accounts entered shortfall, unflagged, during calls of 20,000 openings.
- **Cause:** Only the forms that return a future sent load notices, and only past 1,024 openings.
- **Fix:** Every form goes through `FlaggedLoad`, for each account whose openings a long list, a small window or another input may part.
- **Test:** `CallOrderTest.aHandlersLoadIsFlaggedUntilBeforeItsFirstAcknowledgement` and `openingsThatAnotherInputOrASmallWindowPartsAreFlagged`.
- **What failed:** A call's notices end an outer load's flag, and `load` sends 4,096 rows a call through several clients. `OpenLoads` therefore knows the loads that this process has begun (`aCallInsideALoadOfSeveralDoesNotEndItsFlag`).
- **Cost:** Such a call's handler hears only once the whole call has ended.
