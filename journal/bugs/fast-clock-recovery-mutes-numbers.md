# After a lost recovery on a fast clock, a shard's numbers were not heard

- **Found by** a tester of the nodes' fixes (a model).
- **Showed as:** shard 1 was recovered with clocks an hour fast, and then again from the same backup. A number that it saved was `saved` again in shard 2, and only shard 1's account was flagged.
- **Cause:** the exchange counted on from the entry's time, which was below what the other shard had taken.
- **Fix:** each count in the shared numbers names its recovery, as [firm-wide batches](recovery-after-fast-clocks-drops-firm-inputs.md) do. A shard counts afresh when the sender's recovery changes, and a sender
  believes only a count of its own. The courier forgets its counts in the same way. A late message of a lost history only makes the count start again.
- **Test:** `NumberExchangeTest.soItIsThoughALostRecoverysClockWasFast`. The tester's script passed on real processes, with and without its trigger.
- **Cost:** up to 10 bytes a message, in a format of version 5. Numbers that were on their way at the backup are taken once more, so a `booked_twice` among them can be raised again.
