# A dismissal that was sent again after a recovery dropped another fill (fixed while the recovery is open)

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** The sources were sent again in another order, and then the dismissals, as the runbook said. One dropped a true fill, and the shortfall was 12,500 for 15,000, with no flag.
- **Cause:** A dismissal or booking names its input by a position, and a recovery gives positions out again.
- **Fix:** While a recovery is open, both are refused for a position after the last one that it kept. The runbook says to make them anew afterwards.
- **Still open:** An old file that is loaded after the recovery has been dismissed. That needs the row to name its history, or positions that jump. Neither was tried.
- **Test:** `RecoveredPositionsTest`.
- **Cost:** Such an account stays flagged until after the recovery is dismissed.
