# An older row of the same day replaced an undated one

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** Terms with no `stated_at` gave way to any row of that UTC day. Loaded again a day later, they superseded the edits between.
- **Cause:** Every undated row was dated at the start of its day.
- **Fix:** It is as new as its first arrival, less two seconds for clocks. A repeat renews nothing, and during a recovery it gives way to any dated row. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.anUndatedRowIsAsNewAsItsFirstArrival` and the test after it.
- **Cost:** The morning's file is `superseded` where it differs from a later undated row.
