# A bust skipped a stock in a chain of mergers

- **Found by:** `AnyOrderTest`, at seed -3100528.
- **How it showed:** An execution waited under a name that a late rename defined. After a merger at 2 for 1, its bust left 7 of 14 shares.
- **Cause:** `InstrumentNames.nameAt` and `Trades` went straight to the last survivor.
- **Fix:** They follow the mergers one at a time. See [the design](../names-and-joins.md).
- **Test:** `ChainedMergersTest`.
- **Cost:** None.
