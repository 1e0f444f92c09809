# An early strike outlasted the upgrade

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** A split's strike was loaded two days early under version 6. Under version 7 equity was still -4,300 and not -500, with no flag, and the same row again was a `duplicate`.
- **Cause:** `EarlyTerms` looked only at changes and actions as they arrived.
- **Fix:** It also looks at every instrument when version 7 is activated.
- **Test:** `ValuesInTimeTest.aStrikeThatCameEarlyBeforeTheUpgradeWaitsForItsSplit`.
- **Cost:** One pass over the instruments at the upgrade.
- **Not mended:** The upgrade lowers an override that was stated again after its dividend. Under version 6 only the deciding shard kept the later time, so using it would give the shards different marks.
- **Still open:** A tester of the operator's tools (a model) showed that terms which version 6 took ahead of an uneven split or a special dividend flag nobody: a false shortfall of 718,000.
  Version 6 did not record when an option's terms last changed. No fix was tried. `ValuesInTimeTest.soDoesOneThatCameBeforeTheUpgrade` is expected to fail.
