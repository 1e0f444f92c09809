# An action under a symbol that shard 1 has lost flags nobody

- **Found by:** A tester of the core (a model).
- **How it showed:** Shard 1 was recovered without a change of symbol, and refused a dividend under the new one. A holder in shard 2 was fresh, unflagged and unpaid.
- **Cause:** Shard 1 carried a dispute only for a name that it knew.
- **Fix:** While its recovery is open it carries the dispute under the name that was sent, and each shard reads that for itself. The dispute ends when shard 1 books the action, also in a shard that had it all along.
- **Test:** `LostSymbolTest`, which was expected to fail.
- **Cost:** A lost action that is sent again before its name flags the other shards' holders, until it is sent once more or the stock is confirmed.
