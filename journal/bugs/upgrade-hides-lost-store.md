# After the upgrade, a venue that had lost its store ended its gap with no loss

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A connection died under 0.4.0 with a report on its way. After the upgrade the venue logged on at another node and gap-filled the day. The flag ended, with 101 shares for 1,001.
- **Cause:** 0.4.0 kept the last report only in its node's file. Another node had none to check by, and took the GapFill for heartbeats before the day's first report.
- **Fix:** A connection with no report to check by tells the shards how far the venue has resent none. If that is past the number that version 4 had reached, `reset-COMPID` opens.
- **Test:** `FirstLogonAfterUpgradeTest.aVenueThatHasLostItsStoreIsALoss`.
- **Weighed and dropped:** Having each node journal its file's bookmark as it starts. The venue may log on first, and that node may not return.
- **Tried and dropped:** After a Logout, taking any numbers that are skipped before the first resent report for a loss. The expected failure then passed. But every account was also flagged for a sound venue whose day began with five heartbeats, which `norAreHeartbeatsBeforeTheFirstReportALossAfterALogout` now keeps quiet.
- **Left to try:** Telling the shards whether the first resent report was a repeat, which shows that the store is whole. A connection's reports have no such field.
- **Cost:** A number more in each report on a session. A session that has had no report, is cut by the upgrade and returns at another node is flagged once.
- **Left:** Version 4 kept no number after a Logout. Reports that are made after one and lost with the store then leave no sign at another node, like those of [a numbering with no report](what-a-drop-copy-cannot-show.md). `FirstLogonAfterUpgradeTest` has an expected failure.
