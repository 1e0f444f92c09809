# A GapFill past the request was believed

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The node asked for 1 to 2,500 and never for the rest.
- **Cause:** `Numbering` did not know what had been asked.
- **Fix:** A GapFill that answers a request counts only within it. See [the design](../session-progress.md).
- **Test:** `NumberingTest.aGapFillIsBelievedOnlyForWhatWasAsked`.
- **Cost:** Nothing.
