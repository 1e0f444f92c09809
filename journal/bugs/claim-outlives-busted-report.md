# A FIX fill under a mistyped symbol flagged its account after its bust

- **Found by:** a tester of the connectors (a model).
- **How it showed:** The report stated a currency, and waited in suspense. After its bust, or a correction of the symbol, the account still said `changed_terms`.
- **Cause:** A withdrawn row ends only the claims that came ahead of it, and a session journaled a report's claim after the report.
- **Fix:** The claim goes first, as a file's does. While other rows wait, the oldest of equal claims stands for the rest, so the order of the busts does not matter.
- **Test:** `TradesSentAgainTest.whatAFillStatedOfAnUnknownInstrumentEndsWithThatFill`, which failed without the fix.
- **Left:** A resend of the fill after its bust raises the claim again, until it is dismissed, and `andIsNotRaisedAgainByAResend` is expected to fail. The shard could drop a claim whose trade is withdrawn.
  But a file's one claim has its first row's identity and stands for all its rows, so the others would go unchecked.
