# An old file of confirmations ended a new doubt at another shard

- **Found by:** a tester of the loaders (a model).
- **How it showed:** An account on shard 2 opened with options on a future, and was flagged `opened_premium`. An old row of `confirmations` for the future was loaded again, and ended the flag.
- **Cause:** Shard 1 refused a [repeat](confirmations-again-trust-misprint.md) only if it had a doubt itself. Otherwise it carried the row as a new one, for a shard that had seen the jump late.
- **Fix:** A repeat ends nothing. It is carried with the price that shard 1 trusts, which is all that a late shard needs.
- **Test:** `UnclearTermsTest.aRowOfConfirmationsThatIsLoadedAgainEndsNoDoubtAtAnotherShard`.
- **Cost:** Shard 1 can't see that doubt, so it answers `saved` and the flag stands. A row with another reason ends it.
