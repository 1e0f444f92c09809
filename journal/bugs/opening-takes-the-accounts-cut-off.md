# Positions took their account's cut-off, whatever their own

- **Found by:** a tester of the back office (a model).
- **How it showed:** A split was missed or applied twice.
- **Cause:** An earlier cut-off was a `duplicate`, and rows with none took the account's.
- **Fix:** A second cut-off for one opening is refused. Positions with none say so first, and later inputs from the time between flag the account.
- **Test:** `MayBeStatedTest.anOpeningHasOneCutOff`, `StatementApiTest.positionsWithNoCutOffAreFlaggedByASplitSinceTheAccounts`.
- **Cost:** One more commit for positions with no cut-off.
