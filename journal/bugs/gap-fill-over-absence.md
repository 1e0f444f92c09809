# A GapFill after a failover hid lost fills

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The flag ended and A held 100 for 1,000, though the venue gap-filled even saved reports.
- **Cause:** Only the node that had the session knew its last report.
- **Fix:** The last report is in the journal. A GapFill over it is a loss at any node. So is one after a drop by a venue that has never resent a
  report. See [the design](../session-progress.md).
- **Test:** `FailoverTest.aGapFillOverEvenTheLastSavedReportIsALossAtAnyNode`, `NumberingTest.aSessionThatHadNoReportYetIsNotBelievedEither`.
- **Cost:** That of the design.
