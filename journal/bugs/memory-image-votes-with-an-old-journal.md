# A process restored from a memory image voted with an old journal (fixed where a peer remembers)

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** In the simulation, such a process and a lagging peer elected a leader without committed entries.
- **Cause:** It is the same boot, so no check at a start applies.
- **Fix:** Messages count each boot's writes, and echo the count. A process that hears a higher count than its own sets its folder aside. See [A member counts for what it holds](../what-a-member-holds.md).
- **Test:** `MemoryImageTest`. No real machine was restored.
- **Cost:** Two numbers, about 8 bytes, and one small object in each message between voters but heartbeats.

## What stayed open

[Memory images](../memory-images.md) has the rule that later closed this case.

A second developer (a model) weighed these, by reading, for the case in which C has been cut off since the image of B was taken, and A is down. B and C then hold the same bytes as if B had been paused at that moment and A had crashed.

| Option | Verdict |
|---|---|
| Store the peers' counts, as [their boot numbers now are](cut-off-machine-vouches-for-an-empty-disk.md) | Only A ever heard a higher count, and the election happens without it |
| Compare the time that has passed with C's | It shows that B stood still, even if its clocks were restored, but not that it ran meanwhile |
| Have a process that stood still count as restarted | It ends the loss, but a pause of one node and the crash of another would then wait for an operator, with two sound sites up |
| Read `NAME.high-water` again after a pause | An image of the machine puts that back too |
| Ask the hypervisor whether the machine was restored | It would tell the two apart. It depends on the platform, and there was no virtual machine to try it on |
