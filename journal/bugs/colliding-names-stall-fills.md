# Names with one hash stalled other callers' fills

- **Found by** a tester of stress and bad input (a model).
- **Showed as:** one body of 65,536 such accounts held up another caller's fill for 35 s.
- **Cause:** `NameNumbers` probed linearly by `String.hashCode`.
- **Fix:** its slots, and those of `NumbersByBytes`, are chosen with a seed. Names that share a whole hash go to a map that keeps them in a tree. Numbers still follow the order of arrival. The script then stalled the ledger, whose maps of suspense had keys with no order, so a bin was searched whole. Those keys, report ids and awaited names are now `Comparable`. A seed for the chains of recent originals was taken out again, as a replica may draw no randomness of its own.
- **Test:** `NameNumbersTest`, `CollidingNamesTest`.
- **Tried and dropped:** hashing each name's characters with the seed, which gives up the hash that a string keeps.
- **Cost:** one more multiplication for a look-up.
