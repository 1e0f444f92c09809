# An override that emptied the list left no trace

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** Its holders left the list, and nothing said why.
- **Cause:** Only rows carried the mark.
- **Fix:** The list names the overridden instruments, and Near, Stress and Exposure carry the mark.
- **Test:** `ConsoleMarksTest.anOverrideThatEmptiesTheListIsShownThereAndInTheTotalsUntilItIsReleased`.
- **Cost:** Nothing that was measured.
