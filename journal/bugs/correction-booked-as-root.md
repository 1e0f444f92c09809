# A correction with only a Symbol moved futures into a stock

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The requirement fell from 60,000 to 187.50.
- **Cause:** Its instrument was read with no regard to its trade.
- **Fix:** The gateway says when a report names no kind, and the shard then takes the root or underlying of the traded contract for that contract.
- **Test:** `BookerTest.aBareRootLeavesATradeInItsContract`.
- **Cost:** Nothing.
