# An early strike outlasted the upgrade

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** A split's strike was loaded two days early under version 6. Under version 7 equity was still -4,300 and not -500, with no flag, and the same row again was a `duplicate`.
- **Cause:** `EarlyTerms` looked only at changes and actions as they arrived.
- **Fix:** It also looks at every instrument when version 7 is activated.
- **Test:** `ValuesInTimeTest.aStrikeThatCameEarlyBeforeTheUpgradeWaitsForItsSplit`.
- **Cost:** One pass over the instruments at the upgrade.
- **Not mended:** The upgrade lowers an override that was stated again after its dividend. Under version 6 only the deciding shard kept the later time, so using it would give the shards different marks.
- **Found later:** A tester of the operator's tools (a model) showed that terms which version 6 took ahead of an uneven split or a special dividend flag nobody: a false shortfall of 718,000.
  Version 6 did not record when an option's terms last changed. The upgrade now takes the time of a strike's change, which every shard kept, and dates a deliverable that neither the multiplier
  nor an action explains by version 6's last input. So an old contract that was loaded with such a deliverable is flagged early if its stock has another such action within 14 days of the upgrade.
  The tests are `EarlyTermsAcrossTheUpgradeTest` and `ValuesInTimeTest.soDoesOneThatCameBeforeTheUpgrade`.
- **Still open:** An early change of any other term, such as the multiplier, left no trace in every shard. `aMultiplierFlagsAheadOfAnUnevenSplit` is expected to fail.
  So are `anOldDeliverableDoesNotFlagAheadOfASplitSoonAfterTheUpgrade` and `norAheadOfASpecialDividendSoonAfterIt`, which show the false flag of an old contract.
- **Later:** [Version 8](../bugs-of-0.6/upgrades.md) has ended this.
