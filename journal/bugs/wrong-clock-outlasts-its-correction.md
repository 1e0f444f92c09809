# Other shards lived on in a fast clock's future

- **Found by:** a tester of the core (a model).
- **How it showed:** after one firm-wide input at a fast node, and with every clock right again, shard 2 applied tomorrow's split at once and shard 1 did not.
- **Cause:** a batch's number served as its time, and numbers never go back.
- **Fix:** a batch has its time beside its number.
- **Test:** `PropagationTest.aFastClockDatesNoLaterBatch`.
- **Cost:** eight bytes a batch.
