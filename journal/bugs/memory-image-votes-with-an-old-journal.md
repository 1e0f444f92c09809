# A process restored from a memory image voted with an old journal (fixed where a peer remembers)

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** In the simulation, such a process and a lagging peer elected a leader without committed entries.
- **Cause:** It is the same boot, so no check at a start applies.
- **Fix:** Messages count each boot's writes, and echo the count. A process that hears a higher count than its own sets its folder aside. See [A member counts for what it holds](../what-a-member-holds.md).
- **Test:** `MemoryImageTest`. No real machine was restored.
- **Cost:** Two numbers, about 8 bytes, and one small object in each message between voters but heartbeats.
