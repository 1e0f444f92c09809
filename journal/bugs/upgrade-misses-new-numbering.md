# After the upgrade, a new numbering that had passed the old one hid a lost fill

- **Found by:** a tester of the connectors (a model).
- **How it showed:** 0.4.0 stopped with no Logout. The venue traded 900, began a new numbering, and logged on at another node with a higher number. The gap ended, with 100 shares for 1,000.
- **Cause:** That node has no report to check by, and took any resent report with a low number for one of the old numbering.
- **Fix:** It tells the shards when that report was first sent. If its number had come under version 4, and it was sent after the session was last vouched for, `reset-COMPID` opens.
- **Test:** `FirstLogonAfterUpgradeTest.aNewNumberingThatHasPassedTheOldIsALoss`, which failed without the fix.
- **Cost:** A time more in each report on a session. A venue whose clock is ahead is flagged once if its numbering's first report came within that lead of the stop, and so is one that stamps OrigSendingTime anew. A tester of this fix (a model) showed both. They stay, as an allowance would hide a numbering that begins within it. `aFirstReportThatIsDatedAheadIsNoNewNumbering` is expected to fail.
- **Left:** It needs an OrigSendingTime that is not just the resend's own time, and a venue's clock that is not behind by more than the time from the stop to that report.
