# A new price inherited `good_until`

- **Found by:** A tester of the back office (a model).
- **How it showed:** A row of instruments changed a price, and its holders stayed fresh on the earlier price's `good_until`.
- **Cause:** An empty cell kept that column like any other.
- **Fix:** A new price ends it, and a superseded price takes its own with it. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aNewPriceDoesNotInheritGoodUntil`.
- **Cost:** None.
