# An old vector stood for a day

- **Found by:** A tester of the back office (a model).
- **How it showed:** Scenarios stated 20 days ago replaced the model, and a seller needed 10,000 for 61,670.
- **Cause:** A vector's day counted from when it was applied, also after a wait in suspense.
- **Fix:** It counts from `stated_at`, at every shard. An older row is `superseded`. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aVectorsDayCountsFromItsOwnTime` and `aVectorAgesWhileItWaitsForItsOption`.
- **Cost:** Friday's vectors can't be loaded on Monday under their true time.
