# Fast clocks paid a dividend early

- **Found by:** A tester of the core (a model).
- **How it showed:** Two clocks ran an hour fast for 14 s. Live ticks were then lowered by a dividend that had not gone ex, which hid a shortfall.
- **Cause:** The journal's time went back, and the action stayed.
- **Fix:** Its holders say `early_action` until its time comes. Undoing a split would not bring back its fractions or its options' symbols. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.anActionThatFastClocksBroughtForwardFlagsUntilItsTime`.
- **Cost:** One test of an empty set in each epoch.
