# A dividend that had been taken back still raised flags

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seeds -728 and -16250).
- **How it showed:** In the manual's order, a statement's change of the holding raised `dividend_on_stated_shares`, and a bust `dividend_twice`.
- **Cause:** Both went through every dividend that was ever paid, reversals too.
- **Fix:** They pass over those that no longer stand.
- **Test:** `MayBeStatedTest.aDividendThatWasTakenBackIsOwedOnNoShares`, and `RareWeeksTest`.
