# After the upgrade, a resend booked a trade that had been booked by hand

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** 0.4.0 rejected a report, and an operator booked the trade and dismissed the doubt. After the upgrade another node asked for the whole day, and the account held 1,002 for 502 with no flag.
- **Cause:** Version 4 kept no [dismissed identity](dismissed-report-booked-at-failover.md), and only one node knew how far the session had come.
- **Fix:** Until a session has first caught up under version 5, and if its node has no report to go on from, a new trade of its source flags its account `booked_twice` if it is from before version 4 last vouched for the session. Nothing shows whether it was booked by hand, so it is booked.
  Version 4 did remember each closed doubt, with the report's ExecID. So a new trade, bust or correction from before the upgrade is flagged too if its account has such a doubt, whatever brings it.
- **Test:** `FirstLogonAfterUpgradeTest.aReportThatWasReceivedAndNotBookedMayHaveBeenBookedByHand`. `whatWasTradedMeanwhileIsBookedWithNoFlag` shows what stays quiet. `aReportOfTheSessionsLastSecondsMayHaveBeenBookedByHandToo` and `soMayABustWhateverBringsIt` failed without the look at closed doubts.
- **Wrong guess:** That version 4 kept no trace of a dismissal. The first fix so went by time alone, and missed a session's last 5 s, busts, corrections and a node with an old file.
  The look at closed doubts at first took only the report's own account. A run with the real 0.4.0 showed that this very doubt has none: `soMayOneWhoseAccountWasNotRead`.
- **Tried and dropped:** Flagging at any node. `UpgradeIT` failed, as a late report of an old trade at the same node was flagged.
- **Cost:** Version 4 kept no time of a Logout, so after one the time of the upgrade counts, and trades from between the two are flagged though they are right.
- **Left:** A shard that had no execution at the upgrade keeps no time of it, and checks nothing: `soMayAShardsOnlyReport` is expected to fail. Only the rule by time finds a trade that this release reads under another name or account, or whose doubt is not among the last 100,000 closed. Nothing finds such a bust or correction.

What this note leaves open was dealt with in [a later release](../fencing.md).
