# A node ended as it loaded a snapshot during a resend

- **Found by:** A tester of the core (a model).
- **How it showed:** With eight clients resending old executions, a node that needed a snapshot exited with `Already closed`.
- **Cause:** A batch that waited to be checked kept the ledger that it had arrived at, whose files the snapshot closed.
- **Fix:** It is checked by whichever ledger is readable in its turn, or else goes to the journal.
- **Test:** `RepeatFilterTest`.
- **Cost:** Nothing that was measured.
