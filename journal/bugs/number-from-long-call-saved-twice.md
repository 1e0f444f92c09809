# A number from a long HTTP call was saved again in another shard

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** A call of 9,000 numbered fills was acknowledged. One of its numbers, sent at once to the same node for an account in the other shard, was saved again and flagged `booked_twice`. With 8,000 rows it was a `conflict`.
- **Cause:** A client settles a number that it knows before it sends that to another shard. [Long calls](long-call-on-slow-nodes.md) had been given a client of their own, whose numbers the others did not know.
- **Fix:** A role's two clients are a group. Each notes every number that is acknowledged to either, before the caller hears.
- **Not chosen:** One table for both. A run leaves the table as one client sends it, and the other's fill could then reach the shard first.
- **Test:** `LongCallTest.longAndShortCallsKnowEachOthersNumbers`, which failed without the fix, and `SettledRangesTest`.
- **Cost:** With several shards, both clients settle each run that came by HTTP, so it is journaled twice, and each numbered fill takes a lock.
