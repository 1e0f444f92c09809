# A new strike applied before its split

- **Found by:** A tester of the back office (a model).
- **How it showed:** The evening's file had the strike of 55 for 110, and equity was 91,000 for 110,000 until the split.
- **Cause:** The early figure was recognised only when the split took effect.
- **Fix:** It is taken back as soon as both are known. Before any other action, the option owes its terms at once. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aSplitsStrikeWaitsForItsTime` and `termsThatMayBeThoseOfAnActionToComeFlagUntilItsAdjustment`.
- **Cost:** A true correction in the 14 days before such an action needs a confirmation.
