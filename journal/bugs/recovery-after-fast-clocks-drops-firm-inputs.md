# After fast clocks and a recovery, firm-wide inputs never reached the other shards

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1's clocks were a day fast for 13 s, and it was later recovered from a backup. A price was then answered `saved`, and shard 2 kept an equity of 40,000 for 10,000, with no flag.
- **Cause:** Only the clock kept a recovered shard from using its batches' numbers again, and the other shards took the new batches for repeats.
- **Fix:** A recovery moves the numbers to its era times 2^28, which is past any microsecond that a clock can show.
- **Test:** `RecoveredBatchesTest`.
- **Cost:** None.

## After two recoveries

A recovery on a fast clock, and then another from a backup that is older than the first, had the lower numbers and so the old fault.

- **Fix:** A batch's number names its recovery, and each shard keeps the recoveries after which it has taken a batch. The first batch of any other is taken, however low its number.
  A receipt speaks only for the recovery of the batch that it answers, and a caller's wait for the batch and a node's check for `shard_behind` ask the same question.
- **Test:** `RecoveredBatchesTest`: `andThoughALostRecoverysClockWasFast`, and `noReceiptThenClearsABatchThatWasNotTakenAndNoneIsTakenTwice`.
- **Wrong ways:** Renumbering the outbox when a shard is found to be ahead lets a third shard take a batch twice. Starting the count afresh with the receipts unchanged lets an old receipt clear the new outbox.
- **Cost:** A few bytes for each recovery. Batches from before a recovery that are still in the outbox are sent once more after a change of leader.
