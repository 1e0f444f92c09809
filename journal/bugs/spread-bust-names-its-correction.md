# A spread's bust was refused if it named the spread's correction

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The spread stayed booked, under a flag. Release 0.5.0 undid it.
- **Cause:** `StatedFigures` looked for the bust's own leg under the name that the bust gave. Every leg then passed for an earlier one whose bust had been refused.
- **Fix:** It compares the identity of the trade that the bust has found.
- **Test:** `DeclaredSpreadsTest.aSpreadsBustMayNameItsCorrection`.
- **Cost:** None.
