# A lost rename hid a lost rate from the end of a recovery

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 2 was recovered from a backup older than a rename and a new rate. The dismissal was accepted, and a shortfall of 28,000 was missing with no flag.
- **Cause:** Shards compared instruments by their present symbols, and passed over any that only one of them had.
- **Fix:** An instrument is compared under each of its names, and its symbol is part of what is compared. So a lost rename or merger is a difference too.
- **Test:** `TwinAccountsTest.aLostRenameDoesNotHideALostRate`, which failed without the fix.
- **Cost:** One more entry for each alias in the comparison, and a refusal may name an instrument twice.

## A reused ticker

- **Found by:** A tester of the fixes (a model).
- **How it showed:** A new listing with the same terms took the old ticker in the lost stretch. The dismissal was accepted, and a shortfall of 40,000 showed as 5,000 with no flag.
- **Cause:** Both shards then have that name, for different companies.
- **Fix:** The present symbols of a ticker's former owners are compared too. The times of its changes of hands are not, since shards may differ in those after an upgrade.
- **Test:** `TwinAccountsTest.norDoesATickerThatANewListingHasTakenSince`, for each part of the inputs that an operator might send again, and `aReusedTickerAgreesOnceAllIsSentAgain`.
- **Cost:** None for a fill.
