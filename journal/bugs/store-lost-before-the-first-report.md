# A GapFill before a sequence's first report was believed

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A venue lost its store before any report had come, and gap-filled its fills. They were missing with no flag.
- **Cause:** `resends = true` stood in for the proof that a resent report gives.
- **Fix:** A GapFill is believed only after a report that the venue still has, or for Logons that the journal holds. Anything else is a loss.
- **Test:** `InboundSequenceTest.aStoreThatIsLostBeforeASequencesFirstReportIsALoss`, which was expected to fail.
- **Cost:** A heartbeat or a refused Logon that is missed before a sequence's first fill needs a dismissal.
- **Still open:** That false flag once failed `BenchTest` on an overloaded machine, where two sessions gap-filled their number 1. Probably their node was out of touch and refused their first Logons, but that was not traced. `ProvedHoursTest.soIsAFirstLogonThatFailsAndIsTriedAgain` is expected to fail.
