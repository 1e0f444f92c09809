# A skipped batch flagged nobody

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** An equity of 1,000,000 lacked a skipped withdrawal of 900,000.
- **Cause:** `Skips` only refused the inputs.
- **Fix:** Each flags its account. One about an instrument opens the gap `skipped-inputs` on every account.
- **Test:** `SkipTest`.
- **Cost:** Nothing.
