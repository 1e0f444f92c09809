# A shard that could not commit called accounts with no feed fresh

- **Found by:** A tester who checked a record of clients' requests (a model).
- **How it showed:** With one site down and the leader's disk hanging, a price by hand was fresh 10 s after its `good_until`, and an account lacked a FIX fill with no flag.
- **Cause:** Only an epoch raises the doubts that time brings, and only a feed's age showed that epochs had stopped.
- **Fix:** Once an epoch that the ledger has asked for is 250 ms overdue, answers that use no feed are stale, as `shard_behind`.
- **Test:** `StaleByInstrumentTest.aPriceByHandIsStaleAfterItsTimeAlthoughNoEpochCanSaySo`.
- **Cost:** One comparison for such an answer. A price stayed fresh for up to 250 ms after its `good_until`, until [a later fix](hand-price-outlives-its-good-until.md). A missing FIX fill is flagged only when its session's lease is due.
