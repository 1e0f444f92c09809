# A late copy of a batch flagged an account whose fill was busted

- **Found by:** `TradesSentAgainTest`, which failed once on a busy machine.
- **How it showed:** A fill in an unknown instrument was corrected and busted, and its account still said `changed_terms`. On real processes it took only a pause of the client's node: the account was clear until that node woke.
- **Cause:** A client that hears nothing sends its batches to another node, and both copies are journaled. The fill and its bust were then repeats. But a claim leaves no identity once it has ended, so it was raised again, with no row left to end it.
- **Fix:** A claim is known by its batch's request id, as terms are, so a copy of the batch raises nothing.
- **Test:** `DropCopyInputsTest.andALateCopyOfItsBatchDoesNotRaiseItAgain`, which failed without the fix. With a client that was patched to send every batch twice, eight cases of `TradesSentAgainTest` failed before it, and none after.
- **Weighed:** Dropping any claim whose fill is withdrawn. A file's one claim stands for all its rows, so the new rows of a growing file would go unchecked.
- **Cost:** A batch with a claim takes one of the 65,536 places for recent requests.
- **Left:** [A venue's resend, or a second load](claim-outlives-busted-report.md), is a new request.
