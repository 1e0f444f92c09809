# A restart before the day's first fill counted a loss

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** Every account was flagged until an operator dismissed it, though the venue keeps all its messages.
- **Cause:** A venue that had never had to resend a report was not believed when it gap-filled a heartbeat.
- **Fix:** It is believed until its next report, which is then asked for again. A GapFill over that is the loss.
- **Test:** `NumberingTest.aGapFillBeforeAnyReportIsJudgedByTheNextReport`.
- **What failed:** Keeping the gap open until then would flag the firm through a quiet morning.
- **Cost:** A venue that keeps no messages is found out only by its next report.
