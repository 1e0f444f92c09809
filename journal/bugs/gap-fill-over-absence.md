# A GapFill after a failover hid lost fills

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The flag ended and A held 100 for 1,000, though the venue gap-filled even saved reports.
- **Cause:** Only the node that had the session knew its last report.
- **Fix:** The last report is in the journal. A GapFill over it is a loss at any node. With no report yet, the next one is asked for again. See [the design](../session-progress.md).
- **Test:** `FailoverTest.aGapFillOverEvenTheLastSavedReportIsALossAtAnyNode`, `NumberingTest.aGapFillBeforeAnyReportIsJudgedByTheNextReport`.
- **Cost:** That of the design.
