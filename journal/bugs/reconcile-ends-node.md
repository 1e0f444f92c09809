# A statement with millions of breaks ended the node

- **Found by:** A tester of the HTTP API under load (a model).
- **How it showed:** One `POST /v1/reconcile` that lacked most positions ran the heap out.
- **Cause:** Every break was kept, with no bound.
- **Fix:** The gateway stops at a number of breaks that follows its heap, with 503.
- **Test:** `LongRepliesTest.aStatementWithMoreBreaksThanThereIsRoomForFailsAndChangesNothing`.
- **Cost:** A statement with more breaks needs the command.
