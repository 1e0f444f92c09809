# A repeated execution in an option that had been a stock stopped the shard

- **Found by:** The simulator, in seed 59 of `EveryInputTest`, before the change was released.
- **How it showed:** Every replica stopped at one entry with a `NullPointerException`.
- **Cause:** The comparison of [early OSI symbols](../names-and-joins.md) asked for an option's terms at the trade's time, and `Arrivals.stockAt` required those to have an underlying. By reading, they lack one if the instrument was split while it was of another kind.
- **Fix:** Terms with no underlying give no OSI symbol, and `stockAt` then gives the present stock for all its callers.
- **Test:** That seed.
- **Cost:** None.
