# `status` did not show an open recovery

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** every node said `serving`, while all answers were stale until a dismissal that nothing there asked for.
- **Cause:** only answers looked at the ledger's recoveries.
- **Fix:** a node's explanation names it, whatever else the node is doing, and the gauge `open_recovery` is 1.
- **Test:** `RecoveryMarkTest`.
