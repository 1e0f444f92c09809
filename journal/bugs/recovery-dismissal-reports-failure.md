# Dismissing another shard's recovery reported a failure

- **Found by** a tester of these fixes (a model).
- **Showed as:** with only shard 2 recovered, the command worked and exited with 1.
- **Cause:** a firm-wide input has the first shard's outcome, which was `duplicate`.
- **Fix:** for this gap the command takes that as done.
- **Test:** `DisasterIT`.
- **Cost:** it no longer says when no recovery was open.
