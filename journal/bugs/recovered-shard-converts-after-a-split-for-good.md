# A recovered shard goes on converting for a split that is past

- **Found by:** a tester of recoveries (a model), with random stories of corporate actions in two shards.
- **How it showed:** a 2-for-1 split was announced before shard 2's backup and took effect after it. Once the recovery had been dismissed, an option that settled at 5 paid 2.50 in shard 2, and a new option's strike of 60 became 30. Nothing was flagged.
- **Cause:** shard 1 says once, ahead of its next firm-wide input, that a split has taken effect. Until then another shard converts that stock's carried figures. The recovery lost that word, and no sender has it to send again.
- **Fix:** a recovered shard takes a split from before its recovery as in effect at shard 1, for any input that was accepted more than a second after the split's time (`Splits.inferLostWord`). That also mends a shard that was recovered under version 6, but not what it has converted already.
- **Test:** `LostWordOfSplitTest`, seen to fail first.
- **Cost:** one check for each carried input. If shard 1 was down across the split's time, and accepted an input before its first epoch, a shard that gets this input only after a recovery does not convert it.
