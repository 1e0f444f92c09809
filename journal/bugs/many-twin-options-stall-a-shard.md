# Defining hundreds of options with the same terms stalled a shard

- **Found by:** `MonthIT`, before the flag `twin_option` was released.
- **How it showed:** On a busy machine, no node served for over 10 s after 500 such definitions. I first suspected the host, and then the pauses of the test's heap readings. Two more runs failed alike, and a profile showed the cause.
- **Cause:** `TwinOptions` resolved OSI symbols for every pair of twins, and flagged each earlier one again.
- **Fix:** It stops at the second that fits, and flags only if exactly one did. A symbol that fits two finds neither.
- **Test:** `MonthIT`, which shows it only on a busy machine.
- **Cost:** None.
