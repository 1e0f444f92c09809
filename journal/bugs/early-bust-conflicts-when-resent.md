# A bust that came before its option was defined was a conflict when resent

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** The account was flagged, with the right figures.
- **Cause:** The bust was saved under an OSI symbol, and resent under the option's name.
- **Fix:** A conflicting bust or correction is also compared under those symbols.
- **Test:** `OsiNamesTest.aBustThatCameUnderAnEarlySymbolIsADuplicateUnderTheOptionsName`.
- **Cost:** None for a new input.
