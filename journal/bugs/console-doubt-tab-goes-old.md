# A reply stayed on screen with no age

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** An open doubt offered to confirm an old price.
- **Cause:** Questions were asked once.
- **Fix:** A doubt is read again, and every reply about the present turns stale after 3 s.
- **Test:** `ConsoleMarksTest.anOpenDoubtFollowsItsPriceAndItsEnd`.
- **Cost:** Nothing that was measured.
