# `activity` and `why` kept what a fill paid before its adjustment

- **Found by:** a tester of options (a model).
- **How it showed:** `activity` listed -20,000 where cash moved by -30,000, and `why` gave an unmoved call 10,000.
- **Cause:** The log did not hear of fills that were booked again.
- **Fix:** After each effect the log compares the balance with what it has listed, and lists the difference under that effect's cause. So the items add up whatever moves the cash.
- **Test:** `ActionsAuditTest.activityAddsUpOverALateAdjustmentADividendAndAFraction`.
- **Cost:** Items have three new kinds.
