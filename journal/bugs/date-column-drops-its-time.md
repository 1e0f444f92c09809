# A timestamp in a `Date` column lost its time

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** An evening's purchase was dated 16:00, so `reconcile --apply` booked it out.
- **Cause.** A date column passed over any time of day, to allow for the midnight that spreadsheets add.
- **Fix.** Only midnight is passed over, and only in a column with no other time of day. My first version kept the zone of `T00:00:00Z` after dropping its time, which put the afternoon in UTC although `--time-zone` was given.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
- **Cost.** Such a file now needs `--time-zone` if its times have no zone.
