# A node with a full heap refused every fill and said that it was ready

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** With one heap alone full, HTTP at that node refused fills for good. `/readyz` said `ready`, so a load balancer kept sending there.
- **Cause:** The gateway refused from the moment that the reserve was reached, but the node steps aside only once a quarter of it is gone, and with no inputs it never was.
- **Fix:** While two nodes have room, the gateway refuses at the same line at which the node steps aside, and says so.
- **Test:** `ShardRoomTest.aNodePassesInputsOnUntilItStepsAsideOrItsShardIsFull`.
- **Cost:** None.
