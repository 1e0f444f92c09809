# A shard that was down hid another's call for an image

- **Found by:** A tester of prices (a model).
- **How it showed:** With one shard's node down, every reply was 503, so a restarted node of another shard never got an image.
- **Cause:** Any failure outranked the other shards' outcomes.
- **Fix:** A gap outranks a failure.
- **Test:** `FeedTest.aRawMessageReportsAGapAtAnyShard`.
- **Cost:** None.
