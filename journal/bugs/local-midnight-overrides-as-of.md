# New York's midnight, written as 05:00Z, beat `--as-of`, and the day's trades were booked twice

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I looked for midnight only on the clock as written.
- **Fix.** Midnight in `--time-zone` counts too, in whatever zone it is written.
- **Test.** `UnclearFilesTest.theStatedZonesMidnightIsNoCutOffInAnyZone`
