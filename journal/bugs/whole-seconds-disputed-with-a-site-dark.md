# Sites disputed the prices of a feed with whole seconds

- **Found by:** A tester of the fixes to prices (a model).
- **How it showed:** With handlers that conflate ticks without dating them, or copies that overtake each other, instruments were dropped now and then. With a site dark the whole feed was often stale.
- **Cause:** Such copies count different nanoseconds within one second. A prompt copy's new tick lost to an older one with a later date, and went to a dispute. Each dispute waited 150 ms for the dark site, and they overlapped.
- **Fix:** While a coarse time is still the present one, a copy that is in sequence and up to date dates its next tick from the standing one. A dispute does not wait for a site that has answered no ping for 150 ms.
- **Test:** `WholeSecondsTest.handlersThatConflateWithoutDatingKeepItFreshWithASiteDark`, `copiesThatOvertakeEachOtherKeepItFresh` and `soDoesAnyMixtureOfThoseWithACopyThatDies`.
- **Cost:** A site that returns is not waited for until its first answer to a ping. If handlers conflate, and also overtake each other or die, one instrument can still be dropped until its next tick, which [has since become rarer](../price-positions.md).
- **What failed:** The first version compared each tick with the table, which lacks the earlier rows of the same message. It left wrong prices fresh.
