# A dismissal ended a later gap or recovery

- **Found by** a tester of the operator's tools and a tester of the core (models).
- **Showed as:** a recovered shard answered fresh without its lost fills, as an earlier `dismiss --gap recovery` had waited for it in shard 1's outbox. A dismissal that was given up at a
  paused node ended the session's next gap, and an account showed 100 shares for 1,000.
- **Cause:** a `GapDismissal` has only a name, and names come again.
- **Fix:** a gap's opening takes a place among the stamps, and a dismissal is stamped. One that was stamped before the opening, or that another shard accepted before it, is refused.
- **Test:** `LateDismissalTest`.
- **Tried and dropped:** a `Subject` for it, which would change what journals of version 4 remember of a request. Naming the gap's position, which differs by shard.
- **Cost:** a round trip more. A gap that a shard opens only when it returns must be dismissed again.
