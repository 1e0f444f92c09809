# The old company's tick passed for a new listing's first

- **Found by:** A tester of the connectors (a model).
- **How it showed:** FB became META, and a new listing took the ticker. Its feed never ticked it, and yet its holder was fresh at the opening price in 60 answers of 60.
- **Cause:** A publisher's image keeps the old company's last tick under the ticker. The ledger passed over that price, but took the mention that came with it.
- **Fix:** From version 7 a mention does not count while the instrument has had no tick and its name had another owner. A forgotten contract's name has the same rule.
- **Test:** `ReusedTickerTest.theOldCompanysTickDoesNotNameTheNewListing`, which failed without the fix.
- **What was left:** A mention does not carry its tick's time, so the old tick still named a listing that a file had priced. [The desk now checks that itself](../bugs-of-0.6/price-desk.md).
- **Rejected by reading:** To require a tick from after the change of hands. An option that a split has renamed would then stay stale after a drop, until its next tick.
