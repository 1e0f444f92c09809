# A late split or adjustment changed what a statement had settled

- **Found by:** the test that delivers a week in random orders, which a model wrote.
- **How it showed:** An unpaid dividend stayed on the old shares, or a new multiplier charged a fill's cash again.
- **Cause:** The first passed over accounts with a later cut-off, and the second did not.
- **Fix:** They flag `dividend_on_old_shares` and `unclear_order`.
- **Test:** `MayBeStatedTest.anUnpaidDividendThatAStatementCoversIsFlaggedByAnEarlierSplit`, `MayBeStatedTest.aLateMultiplierMayChargeWhatAStatementHasBooked`.
