# A bust for a shard that was down held up its whole session

- **Found by:** A review of the known issues (a model).
- **How it showed:** Fills for the other shards were not booked until that shard was back. Their accounts were flagged meanwhile.
- **Cause:** A bust's trade is looked up before the next message is read.
- **Fix:** If a shard has not answered a batch's first look-up after 1 s, its messages go to a backlog of their own, in order, and the rest are booked. The bookmark still waits for all of them.
- **Test:** `DownShardTest`, and `ShardsTest.aBustForAShardThatIsDownHoldsUpNoFillForAnother` on real nodes.
- **Cost:** While a backlog exists, each batch is read twice.

## A report that needs every shard

A new trade with PossResend, a bust of an unknown trade and a cross between two shards still held up the session. Now `Detours` sends such a report to the backlog with its
account's later ones, and the other accounts' pass. It costs one more round trip in a batch that has such a report. The test is `DownShardTest.aReportThatNeedsEveryShardHoldsUpOnlyItsOwnAccount`.

Booking the trade at once and searching later was rejected on paper. If the node died in between, the resent trade would be a known one, and nobody would search.
Only one shard gets a backlog, so a look-up in a second one that is down still holds up the session. `bustsForTwoShardsThatAreDownHoldUpNoFillForAThird` is expected to fail.
