# `activity` left out dividends

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A dividend of 1,234 moved the cash, and was not listed.
- **Cause:** Only fills, cash movements and expiries were logged.
- **Fix:** [The same](activity-keeps-old-multiplier.md): the items now add up.
- **Test:** `ActionsAuditTest.activityAddsUpOverALateAdjustmentADividendAndAFraction`.
