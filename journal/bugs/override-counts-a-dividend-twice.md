# An override counted a dividend twice

- **Found by:** A tester of the back office (a model).
- **How it showed:** A stock overridden at 100 went ex a dividend of 20, and equity rose from 10,000 to 12,000.
- **Cause:** `ExMarks` lowered only the market's price.
- **Fix:** An override is lowered by each dividend after its time. Stating it again as of a later time undoes that. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.anOverrideGoesEx` and `anOverrideFromBeforeTheUpgradeGoesEx`.
- **Cost:** None.
