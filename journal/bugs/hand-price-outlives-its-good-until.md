# A price set by hand was fresh after its `good_until`

- **Found by:** A tester who checked [a recorded history](../record-of-version-7.md) (a model), and again by another who paused the leader.
- **How it showed:** After a power cut, a read that began 172 ms after the `good_until` was fresh.
- **Cause:** Only an epoch marks a price old, and a fresh answer may come from an epoch that is 250 ms old. Reading the code showed a worse case. The ledger asked for that epoch only during an earlier one, so a shard that stalled right after the price's record, or a node that came from a snapshot, did not know that one was due.
- **Fix:** From version 7 the ledger marks a price old at least half a second early, so an answer that uses a feed is stale by its age if that epoch fails. The ledger also tells the desk when the first such price ends, at each record and after a snapshot. From then on, an answer from an earlier epoch that uses only prices by hand is `shard_behind`.
- **Test:** `StaleByInstrumentTest.soItIsFromThatVeryMomentIfTheShardStallsJustBefore` and `ManualPricesTest.theDeskIsToldOfAPricesEndByItsRecordAndByASnapshot`.
- **Cost:** A price is stale 0.5 to 1 s early, where it was 0 to 1 s. An answer that uses no feed costs one more comparison.
- **Weighed:** Judging only at the read needs no new rule, but an answer does not say which prices by hand it uses. Every account would be stale for a moment whenever one ran out.
- **Not changed:** Expiries, splits and the end of a vector's day change the value, which must follow from its tag. Like a tick, each shows within 250 ms or the answer is stale.
