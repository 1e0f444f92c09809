# As of now lacked the live answer's flags

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** A stale account had no mark.
- **Cause:** The mark was taken off the past answer, and the present one's were never shown.
- **Fix:** It shows both answers' flags.
- **Test:** `ConsoleMarksTest.asOfNowHasTheFlagsOfTheLiveAnswer`.
- **Cost:** Nothing that was measured.
