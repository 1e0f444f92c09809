# A Python event was older than a read

- **Found by:** The compiler of the list of promises (a model), from the manual.
- **How it showed:** After a read had found an account solvent at position 15, the stream gave its `enter` of position 10.
- **Cause:** Events were noted for later calls, but never put in order themselves.
- **Fix:** `StreamOrder` follows the Java client's rule. An overtaken event carries the newer answer, and an account whose crossing that hides is read again until the node and the subscriber agree.
- **Test:** `test_stream_order.py`, all of which failed without the fix.
- **Cost:** A client keeps each account's last answer for good.
- **Not chosen:** Dropping an overtaken event, which loses a crossing for a subscriber that did not make the read. A new list after each one would be costly in a crash.
