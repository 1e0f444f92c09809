# After fast clocks and a recovery, firm-wide inputs never reached the other shards

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1's clocks were a day fast for 13 s, and it was later recovered from a backup. A price was then answered `saved`, and shard 2 kept an equity of 40,000 for 10,000, with no flag.
- **Cause:** Only the clock kept a recovered shard from using its batches' numbers again, and the other shards took the new batches for repeats.
- **Fix:** A recovery moves the numbers to its era times 2^28, which is past any microsecond that a clock can show.
- **Test:** `RecoveredBatchesTest`.
- **Cost:** None.
- **Left:** A recovery on a fast clock, and then another from a backup that is older than the first, has the lower era and so the old fault. A test is expected to show it. Two fixes were weighed. Renumbering the outbox when a shard is found to be ahead lets a third shard take a batch twice. Starting a shard's count afresh at each era lets its old receipt clear the new outbox.
