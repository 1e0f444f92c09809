# Some doubts could not be reached

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** Only each shard's 50 largest were listed.
- **Cause:** The limit was fixed.
- **Fix:** A button raises it.
- **Test:** `ConsoleMarksTest.everyDoubtCanBeReached`.
- **Cost:** Nothing that was measured.
