# A message that an image had overtaken undid a correction

- **Found by:** A tester who checked a record of clients' requests (a model).
- **How it showed:** A delayed message with 101 came after an image with the corrected 90. The mark went back to 101.
- **Cause:** A repeat's ticks were passed on as they came, and the higher price won the tie.
- **Fix:** A repeat's tick for the time of the standing mark is dropped.
- **Test:** `CorrectionsTest.aMessageThatAnImageHasOvertakenUndoesNoCorrection`.
- **Cost:** One look-up for each tick of a repeat.
