# A shard with no leader delayed the other shards' prices

- **Found by:** A tester of the console (a model).
- **How it showed:** A Python feed went through the last node of a shard that had lost two. A healthy shard's prices were 1 to 2 s old.
- **Cause:** That node may have missed a revocation, so it asked every shard about the feed's token, and waited a second for its own at each message.
- **Fix:** A shard that has left such questions unanswered for a second is no longer waited for. It is asked ten times a second until it answers. The ages were then 40 to 80 ms.
- **Test:** `ShardSilenceTest`.
- **Cost:** A revocation that only the silent shard has can take 100 ms more to be noticed once that shard returns. The first message still waits its second.
