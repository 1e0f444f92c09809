# A node that stopped while its Logon waited left a session open

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** Every account was flagged all night, and the morning counted a loss.
- **Cause:** The stop did not wait to tell the shards.
- **Fix:** It waits up to a second, and comes before the node's own stop. The first fix missed that a SIGTERM stopped the node first.
- **Test:** `ShardsTest.aNodeThatStopsWhileItsLogonWaitsLeavesNoSession`.
- **What failed:** A node that is killed just then still leaves the flag, since nobody can know whether the venue had answered.
- **Cost:** Nothing.
