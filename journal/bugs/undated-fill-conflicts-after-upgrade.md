# A fill that had no time under 0.4.0 was a conflict at its true time

- **Found by:** a tester of the operator's tools (a model), in a search of stories cut by an upgrade.
- **How it showed:** the fill was sent again with its time after the upgrade. It was a `conflict`, and flagged its account.
- **Cause:** version 5 compares a repeat's time, unless the original's was only given to it. It knew no time that an earlier version had given.
- **Fix:** version 4 kept the latest such time of each account. For an original up to then, any earlier time is a repeat's. A later one is still a conflict, as a numbering that starts again has later times.
- **Test:** `ResentAfterUpgradeTest.aFillThatHadNoTimeIsARepeatAtItsTrueOne`.
- **Cost:** in such an account, an earlier trade under an old fill's number and figures passes for a repeat, as it did in 0.4.0.
