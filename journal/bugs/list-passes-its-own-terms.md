# A fill passed the terms before it in its list

- **Found by:** A tester of the clients (a model).
- **How it showed:** With one shard, a fill was booked under the old multiplier.
- **Cause:** A batch that was being vetted was passed by its connection's next.
- **Fix:** `Vetting` admits a connection's bodies in order. With several shards only firm-wide ones wait, so that no fill waits for a shard that is down.
- **Test:** `OutcomesTest.withOneShardAFillWaitsForTheTermsBeforeItInItsList`.
- **Cost:** With one shard, a connection's fills wait for one check with the leader behind such terms.
