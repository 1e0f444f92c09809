# A bust that came first, with no account or another, flagged no holder

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A busted 900 stayed, unflagged.
- **Cause:** The holder was looked for only when the bust came.
- **Fix:** The bust [waits for a resend](early-bust-undoes-yesterday.md). If it was truly sent first, the session remembers it, and flags the account
  whose trade follows.
- **Test:** `BookerTest.aBustThatNamedNoAccountFlagsTheTradeThatFollowsIt`.
- **What failed:** That memory is one node's. After a restart, or if the trade comes by a file, only the bust's own doubt is listed. Keeping it in
  every shard would leave a doubt there for each ordinary early bust.
- **Cost:** Nothing.
