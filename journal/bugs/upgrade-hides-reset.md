# A new numbering just after the upgrade went unseen

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** 100 for 1,000, and no `reset-` gap.
- **Cause:** The old number was compared with the new connection's only once that had caught up.
- **Fix:** It is compared with the connection's first report.
- **Test:** `SessionsTest.aNewNumberingAfterTheUpgradeIsJudgedByItsLogon`.
- **Cost:** Nothing.
