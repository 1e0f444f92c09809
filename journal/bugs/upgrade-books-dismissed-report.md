# After the upgrade, a resend booked a trade that had been booked by hand

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** 0.4.0 rejected a report, and an operator booked the trade and dismissed the doubt. After the upgrade another node asked for the whole day, and the account held 1,002 for 502 with no flag.
- **Cause:** Version 4 kept no [dismissed identity](dismissed-report-booked-at-failover.md), and only one node knew how far the session had come.
- **Fix:** Until a session has first caught up under version 5, and if its node has no report to go on from, a new trade of its source flags its account `booked_twice` if it is from before version 4 last vouched for the session. Nothing shows whether it was booked by hand, so it is booked.
- **Test:** `FirstLogonAfterUpgradeTest.aReportThatWasReceivedAndNotBookedMayHaveBeenBookedByHand`. `whatWasTradedMeanwhileIsBookedWithNoFlag` shows what stays quiet.
- **Tried and dropped:** Flagging at any node. `UpgradeIT` failed, as a late report of an old trade at the same node was flagged.
- **Cost:** Version 4 kept no time of a Logout, so after one the time of the upgrade counts, and trades from between the two are flagged though they are right.
- **Left:** A node whose file is left from an earlier connection also asks for too much, and flags nothing. Busts and corrections are not checked, nor is a report from the session's last 5 s, nor one whose shard had no execution at the upgrade. A report that this release reads for another account flags only that account. `FirstLogonAfterUpgradeTest` has an expected failure for the last 5 s.
