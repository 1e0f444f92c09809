# A Java edit was refused in the middle of an upgrade

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** Under version 6, a lone `Instrument`, `Account` or `Scenarios` with no time was saved by an old node and refused by a new one.
- **Cause:** The node decides what is an edit before the journal, and did not ask for the shard's version.
- **Fix:** `Stated.asLoneInput` takes the version. From version 7 such a row needs `statedAt` or `Stated.asEdit`.
- **Test:** `ValuesInTimeTest.aWholeRowThatComesAloneIsAnEditUntilTheUpgradeIsComplete`.
- **Cost:** None.
