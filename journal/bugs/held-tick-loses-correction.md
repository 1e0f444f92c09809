# A tick that waited for its instrument lost its correction

- **Found by:** A tester of prices (a model).
- **How it showed:** 90 and then 70 came before the definition. After a repeat, or with one dead copy, the mark was 90.
- **Cause:** A held correction was not dated later, so the misprint won the tie.
- **Fix:** It is dated like any other. A repeat never replaces it, and a price from after a break leaves the instrument unnamed by that copy.
- **Test:** `CorrectionsTest.aCorrectionFromBeforeTheDefinitionStands`.
- **Cost:** A held tick has one more time and a flag.
