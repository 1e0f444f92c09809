# A late split paid fractions at a later price, with no flag

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as 1,080 for 900.
- **Cause.** The last old price had been replaced.
- **Fix.** Only accounts that were paid for a fraction are flagged, until that price is sent. The history of marks is only good to half a percent, so it gives no exact figure.
- **Test.** `ActionOrderTest.aFractionThatIsPaidAtAnEstimateIsFlaggedUntilTheLastOldPriceComes`
