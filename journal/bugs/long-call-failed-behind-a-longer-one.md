# A long call got 503 behind a longer one

- **Found by:** The developer of [an earlier fix](long-call-on-slow-nodes.md) (a model), as its cost.
- **How it showed:** A list of 9,000 fills failed after 4 s behind one that was being saved. Calls with over 262,144 rows between them failed at once.
- **Cause:** A list's time was renewed only by its own batches' answers, and the gateway's client for long calls did not wait for room.
- **Fix:** While a list of over 8,192 inputs is queued, the answers to those ahead of it renew its time. That client now waits for room.
- **Test:** `LongListTest.anotherLongListWaitsItsTurn` and `LongCallTest.theLongestCallsAreAllSavedThoughTheyComeAtOnce`, which failed without the fix.
- **Cost:** A long call's wait for its turn has no bound while the shard saves what is ahead of it.
- **Not chosen:** A client for each long call. Each has a thread, connections and a dictionary, and hears of every number that the others save. Sending long calls one at a time would let a shard that is down hold up the others.
