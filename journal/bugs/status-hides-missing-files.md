# Nodes that lacked a file said that they were catching up

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** All three lacked a file of text identities, which only an operator could supply, and each said "catching up with the leader".
- **Cause.** The sequencer's reason came first, and it is that for as long as no ledger takes entries.
- **Fix.** What stops the ledger is said first.
- **Test.** `StatusTest.nodesThatLackAFileSaySo`.
- **Cost.** None.
