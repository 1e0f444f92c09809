# A bust for a shard that was down held up its whole session

- **Found by:** A review of the known issues (a model).
- **How it showed:** Fills for the other shards were not booked until that shard was back. Their accounts were flagged meanwhile.
- **Cause:** A bust's trade is looked up before the next message is read.
- **Fix:** If a shard has not answered a batch's first look-up after 1 s, its messages go to a backlog of their own, in order, and the rest are booked. The bookmark still waits for all of them.
- **Test:** `DownShardTest`, and `ShardsTest.aBustForAShardThatIsDownHoldsUpNoFillForAnother` on real nodes.
- **Cost:** While a backlog exists, each batch is read twice.
- **Still open:** A report that needs every shard still waits for them all, as one with PossResend, a bust of an unknown trade, or a cross between two shards does.
