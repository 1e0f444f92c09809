# The upgrade lowered an override that already allowed for a dividend

- **Found by:** A tester of the fixes for dated values (a model).
- **How it showed:** An override of 100 that was repeated after a dividend of 20 became 80, with no flag.
- **Cause:** Version 6 took the repeat for a duplicate, and carried the first time to the other shards.
- **Fix:** Every shard notes until when a repeat may have been dropped. An override that a dividend from before then has lowered is stale, as `old_price`, until it is stated as of a later time. The deciding shard's own times were not used, since the other shards lack them.
- **Test:** `ValuesInTimeTest.anOverrideThatVersion6MayHaveRepeatedAfterADividendIsStaleUntilItIsStatedAgain`.
- **Cost:** An override that was never repeated must be stated again too.
