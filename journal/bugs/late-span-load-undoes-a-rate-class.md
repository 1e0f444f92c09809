# A late SPAN load undid a later rate class

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A load for rate class 2 timed out at a paused node, and the file was then loaded for class 1 at another site. When the node woke, a requirement of 90,000 became 121,500, with no flag.
- **Cause:** Files are ordered by their own dates, which say nothing of the rate class. The load had no stamp, and the gateway did not ask whether its caller still waited.
- **Fix:** A file's last part, which alone puts it in force, takes a stamp that dates from the start of the load. It is refused if it would change the rate class that a later load set or repeated.
- **Tests:** `SpanFilesTest.aLateCopyDoesNotUndoTheRateClassOfALaterLoad` and `FirmOrderTest.aSpanLoadThatWasHeldUpDoesNotUndoALaterRateClass`.
- **Rejected:** A `Subject`, which would stamp every part, and would refuse a newer file that a repeat of the old one had overtaken.
- **Other inputs:** By reading, each other kind that a user sends has a subject, an identity or a time of its own, or is final.
- **Cost:** One round trip for each load. The earlier parts of a refused load stay in the heap until that clearing house's next load.
