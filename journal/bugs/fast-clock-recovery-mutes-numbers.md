# After a lost recovery on a fast clock, a shard's numbers are not heard

Open, and no fix was tried.

- **Found by** a tester of the nodes' fixes (a model).
- **Shows as:** shard 1 is recovered with clocks an hour fast, and then again from the same backup. A number that it saves is `saved` again in shard 2, and only shard 1's account is flagged.
- **Cause,** by reading: the exchange counts on from the entry's time, which is below what the other shard has taken.
- **Left to try:** name the recovery in the shared numbers, as [firm-wide batches](recovery-after-fast-clocks-drops-firm-inputs.md) do.
- **Test:** `faults/operator/fast_clock_recovery_mutes_numbers.py` is expected to fail.
