# A lost rename hid a lost rate from the end of a recovery

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 2 was recovered from a backup older than a rename and a new rate. The dismissal was accepted, and a shortfall of 28,000 was missing with no flag.
- **Cause:** Shards compared instruments by their present symbols, and passed over any that only one of them had.
- **Fix:** An instrument is compared under each of its names, and its symbol is part of what is compared. So a lost rename or merger is a difference too.
- **Test:** `TwinAccountsTest.aLostRenameDoesNotHideALostRate`, which failed without the fix.
- **Cost:** One more entry for each alias in the comparison, and a refusal may name an instrument twice.

## What stays open

A tester of the fixes (a model) found that the loss still passes if a new listing with the same terms took the old ticker in the lost stretch. Both shards then have that name, for different companies.
On real processes the dismissal was accepted, and a shortfall of 40,000 showed as 5,000 with no flag. `TwinAccountsTest.norDoesATickerThatANewListingHasTakenSince` is expected to fail.
Comparing when each name changed hands might end it. That was not built, since nobody has shown that shards agree on those times after an upgrade or a resend.
