# A bust was repaid by a new multiplier

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A stock was bought and sold, its multiplier was doubled, and both fills were busted. Equity ended 5,000 low, with no flag.
- **Cause:** Only accounts with a net holding were flagged by the change.
- **Fix:** The shard keeps the time of each instrument's last trade under other terms. A bust or correction up to then flags its account `changed_terms`.
- **Test:** `DeliveryOrderTest.aBustIsFlaggedIfItsTradeWasPaidByAnotherMultiplier`.
- **Why a flag:** Nothing says whether the change corrected a mistake, in which case the fills were paid wrongly too.
