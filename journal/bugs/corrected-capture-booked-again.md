# A corrected capture's new ExecID was booked as a new trade

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 400 for 200, unflagged.
- **Cause:** That ExecID was not kept.
- **Fix:** It becomes an alias of the correction. An execution under a correction's name, with the figures that it left, is a duplicate.
- **Test:** `BookerTest.aCorrectedCapturesNewExecIdNamesItsTrade`.
- **Cost:** Nothing.
