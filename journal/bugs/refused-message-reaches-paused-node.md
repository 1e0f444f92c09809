# A refused message priced a paused shard

- **Found by:** A tester of prices (a model).
- **How it showed:** A tick that was dated ahead got 400. A paused node took it when it woke, so two shards had different marks.
- **Cause:** A silent node was given the message at once, and judged it later.
- **Fix:** It gets the message only once the answering nodes have not refused it. That needs no clock in the client, and covers every cause of refusal.
- **Test:** `FeedTest.aMessageThatIsRefusedDoesNotReachAFrozenNode`.
- **Cost:** A sender that does not wait for each outcome may be asked for an image when the node wakes.
