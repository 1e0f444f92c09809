# An old file brought back a rate that was replaced before the upgrade

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** A rate was raised under 0.4.0, and the old `instruments` file was loaded after the upgrade. The requirement was 3,000 for 6,000, with no flag.
- **Cause:** [Version 4 kept no replaced terms](what-version-4-did-not-keep.md).
- **Fix:** For an instrument from before the upgrade, the first whole row that lowers a rate, a move or a contract margin flags `old_terms`, unless that value has stood since or follows the price.
  While that doubt lasts, a whole row that stays below the rate which was cut does not end it, as it may be a second old file's.
- **Tests:** `ResentAfterUpgradeTest`: `replacedRatesStayReplaced`, `onlyTheFirstCutOfARateIsDoubted` and `anInstrumentFromAfterTheUpgradeHasNoUnknownPast`.
- **Wrong guess:** It was first judged to have no fix, as a true cut is the same bytes. But a flag that comes once for each rate is not an ordinary day's.
- **Cost:** A true first cut by a whole row is flagged until it is confirmed. A daily file of exchange margins can do that to many futures in the first days.
  The upgrade is forgotten, as any replaced term is, once 65,536 later notes have been made.
