# One unreadable sector stopped a node at every start

- **Found by** a tester who used only the manual (a model).
- **Showed as:** a node with EIO in a snapshot or a segment never started, though a flipped byte there healed.
- **Cause:** only a wrong checksum counted as damage.
- **Fix:** a block that fails twice with such an error reads as zeros, so every checksum finds it. Other errors still stop the node.
- **Test:** `BadSectorsTest`.
- **Tried and dropped:** throwing the exception for damage from the read. The journal must read on past the bad block to tell damage from a torn write.
- **Cost:** none. The error is known by its English words, so under another locale the node stops as before.
