# A restarted Java publisher's correction was lost

- **Found by:** a tester of clients and connectors (a model).
- **How it showed:** A feed corrected 100 to 90, its publisher restarted, and a further correction to 80 left the mark at 90, fresh.
- **Cause:** The node took a publisher's ticks as dated already. A new publisher does not know the nanosecond that the journal's tick was given.
- **Fix:** The node dates every message's ticks. An image or a publisher's tick is the sender's latest, so it replaces one of up to a microsecond later.
- **Test:** `CorrectionsTest.aRestartedPublishersCorrectionStands` and `soDoesItIfItsNodeHasRestartedToo`.
- **Cost:** A publisher's tick costs the price desk one more look-up in memory, as an HTTP feed's did already. This was not measured.
