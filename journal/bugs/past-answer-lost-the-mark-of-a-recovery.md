# An answer about the past lost the mark of a recovery

- **Found by:** The author of the fixes to queries, by reading (a model). A tester showed it.
- **How it showed:** For a time when a recovered shard still lacked a fill, the answer had only `past` once the recovery was dismissed.
- **Cause:** The mark came from the present state, and not from the replayed one.
- **Fix:** The replay says whether a recovery was open at the position, or at either end of a span.
- **Test:** `DisasterIT`.
- **Second fix:** A `why` or `activity` that a forked shard passed to its parent had only the child's envelope, and so still lacked the mark. The child now marks its reply if any part of the answer was marked. A script showed that, and `WitnessesIT` has taken its place.
- **Cost:** None.
