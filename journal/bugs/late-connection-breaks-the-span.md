# A shard that heard of two connections out of order opened a false gap

- **Found by:** `AnyVenueTest`, once its sessions with no hours were judged as strictly as the others.
- **How it showed:** A venue reconnected twice with one sequence while a shard stalled. That shard opened `reset-`.
- **Cause:** `Session.beginAnew` recognised the older connection, and still broke the proved span.
- **Fix:** It keeps the span if that connection has the span's origin.
- **Test:** `AnyVenueTest.connectionsThatAShardHearsOfOutOfOrderFlagNobody`.
- **Cost:** None.
- **Still open:** If each shard misses one of two connections before a sequence's first report, the node itself tells of a loss, and nothing takes that back.
