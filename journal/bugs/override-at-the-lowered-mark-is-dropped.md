# An override at the standing mark lost its time

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** A dividend lowered an override from 100 to 98, and a later override of 98 was a `duplicate`. When the dividend was corrected to 3, the mark became 97.
- **Cause:** `Actions.override` took an equal mark for a repeat, so the earlier override stood.
- **Fix:** A later override with another price always replaces the one that stands.
- **Test:** `ValuesInTimeTest.anOverrideAtTheLoweredMarkKeepsItsOwnTime` and `anOverrideAtTheConvertedMarkKeepsItsOwnTime`.
- **Cost:** None.
