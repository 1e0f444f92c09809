# A call that the venue had answered counted as never made

- **Found by:** A tester who tried public reports of other FIX engines (a model).
- **How it showed:** A dialled venue ignored tag 141, and sent a fill. QuickFIX/J hung up, the next call reset the sequence, and the fill was missing with no flag.
- **Cause:** `FixReceiver.endHandshake` went by whether our engine had accepted the Logon.
- **Fix:** A call that got a Logon ends as dropped.
- **Test:** `EndedCallTest.anAnswerThatIgnoresTheResetLeavesAGap`.
- **Cost:** None.
