# With two shards, a spread was compared with fills 200 orders back

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** A real spread was rejected for the figures of two outright fills. It came with [the shards' traces](../spreads-across-nodes.md).
- **Cause:** Each shard's memory counted only its own orders.
- **Fix:** They share the count.
- **Test:** `AnySpreadTest.theOrdersOfEveryShardCountTowardsTheDistanceBetweenTwoForms`.
- **Cost:** A shard's traces say nothing of the others' orders, so those from before a failover still reach further.
