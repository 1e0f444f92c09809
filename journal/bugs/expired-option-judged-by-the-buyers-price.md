# An expired option was judged by the price of its stock's buyer

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** A stock was merged at 1 for 2 the day after an expiry, before the expiries file. A put that was 6 in the money lapsed with no flag, and another's true price was refused.
- **Cause:** [The ratio now leaves an expired option in the old shares](split-converts-expired-option.md), and the merger still moved it to the buyer, whose price was then compared with its strike.
- **Fix:** The close is that of the stock which the option was on during its last day. The flag on a delivery that is dated after a split looks at that stock too.
- **Test:** `OptionSettlementTest.afterAMergerItIsJudgedByItsOwnStocksClose`.
