# Figures changed places after a right-to-left name

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** Before and after were swapped.
- **Cause:** The figures joined the name's direction.
- **Fix:** Such letters are put in a `bdi` element, which adds nothing to copied text.
- **Test:** `ConsoleMarksTest.figuresKeepTheirOrderAfterARightToLeftNameAndAHyphenIsNoOption`.
- **Cost:** Nothing that was measured.
