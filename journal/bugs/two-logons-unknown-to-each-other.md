# Two Logons that know nothing of each other can be taken for a loss

- **Found by:** `AnyVenueTest`, in seed 3712 of its venue of spreads. It was the only failure in 40,000 plays.
- **How it showed:** A shard was stalled, so two Logons waited at two nodes. The venue had given the first up. The second logged out within the first's lease, and the next Logon left `reset-V` on every account. Nothing was lost.
- **Cause:** The second had asked the shards before they heard of the first, so it never took that up. The first had no report, so no later connection could prove that it was of the same numbering.
- **Fix:** None was tried. A connection could ask the shards again once it has caught up.
- **Test:** `AnyVenueTest.twoLogonsThatKnowNothingOfEachOtherFlagNobody`, which is expected to fail.

**Since fixed:** a connection [asks the shards again](../declared-sessions.md) after its Logon. The test now plays seeds 22415 and 22498, and passes.
