# A replayed event was fresh

- **Found by:** The compiler of the list of promises (a model), from the manual.
- **How it showed:** An account with only cash entered shortfall and then paid in. A stream that resumed a second later got its `enter` with an age of 3 ms.
- **Cause:** The node aged a replayed event by its epoch's prices. An account that uses no feed has none. The manual blamed the Python client, but every subscriber had the fault.
- **Fix:** `ShortfallStream` makes each replayed answer at least as old as its epoch.
- **Test:** The gateway's `StreamTest.aReplayedEventIsAsOldAsItsEpoch`, which failed without the fix.
- **Cost:** None for a live event.
- **Not chosen:** Marking every replayed event, since a failover of 50 ms would then cost its subscriber a read of each account.
