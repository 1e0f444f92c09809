# An export of the past held a later statement's cash

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** `export --cash --at` changed once a later statement had been applied.
- **Cause:** A statement's cash has no date, and only `reconcile` checked for a later one.
- **Fix:** The export makes the same check, and refuses.
- **Test:** `ExportOfThePastIT`.
- **Cost:** Nothing that was measured.
