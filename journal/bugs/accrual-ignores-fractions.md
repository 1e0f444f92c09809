# An unpaid dividend ignored a split's fractions

- **Found by:** the test that delivers a week in random orders, which a model wrote.
- **How it showed:** A true statement was held back.
- **Cause:** A late trade was paid on whole shares, and accrued on the exact ratio.
- **Fix:** Both use what the trade added in each era.
- **Test:** `MayBeStatedTest.anUnpaidDividendFollowsALateTradeThroughASplitsFraction`.
