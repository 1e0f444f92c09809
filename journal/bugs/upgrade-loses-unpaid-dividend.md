# An upgrade from 0.3.0 lost unpaid dividends

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Two short accounts were not charged 20,000.
- **Cause:** Accruals were worked out from lots that were still held, and old statements were passed over.
- **Fix:** Settled lots count too when a shard goes straight to version 5, and a dividend that old statements cover is paid and flagged.
- **Test:** `MayBeStatedTest.aDividendOfAStockThatWasSettledBeforeTheUpgradeMayStillBeUnpaid`.
- **Cost:** A shard that has run version 4 keeps what that did.
