# A leg was missing or doubled if a venue did not keep to its declared form

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** With `both`, a leg that never came was missing. With `summaries`, an unmarked leg was booked twice. Neither flagged.
- **Cause:** No shard knew the declared form, and a fill with no charges left no record of its order.
- **Fix:** Under version 7 the form is part of the session's declaration, which a node journals again once that version is active. `DoubledLegs` flags an order or a leg's figures that come in both forms. `MissingLegs` counts an order's fills against its summaries' legs, and flags a shortage after 4 s. Neither changes a figure.
- **Test:** `DeclaredSpreadsTest`, and `DeclaredSessionsTest.aSummaryStillAwaitsItsLegsAfterARestart`.
- **Cost:** For a source that declares `summaries` or `both`, each fill becomes an object, and reads and writes up to two notes in the store of ExecIDs. Any other fill pays one look-up of its source. Not timed.
- **Options:** Counting at the gateway was rejected, since a failover forgets the count and the two forms may come on different sessions. Flagging at once was rejected, since some venues send every summary first.
- **Later:** [A count alone could hide a leg](missing-leg-hidden-by-a-count.md).
