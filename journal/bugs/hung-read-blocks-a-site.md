# A read that hung on the index's or the snapshots' thread held up a site or a new node

- **Found by** a tester of the operator's tools (a model), who made reads of chosen files hang.
- **How it showed:** A node whose fill index hung stayed ready, and answered every older bust or resend with 503. A leader whose snapshot hung kept its office, so a replaced node never caught up.
- **Cause:** Only the ledger's thread counted as stuck.
- **Fix:** A data folder knows its oldest read that is under way. If that is the same for 10 s, the node is not ready, and counts as stuck, so it hands over the lead if a peer is fit. Both end with the read.
- **Tests:** `StepAsideTest.soDoesOneWhoseReadHangsOnAnotherThreadUntilItEnds` and `FileDiskTest`. Both of the tester's scripts passed on real processes.
- **Wrong way:** Timing each thread's task. The check of a large snapshot can rightly take that long, and each leader would hand over before it had sent any.
- **Cost:** Two changes to a small set for each read. A hang in a file that is mapped, or in a write on those threads, is not noticed this way.
