# An option that was listed under a suspect stock had no trusted mark

- **Found by** a tester of these fixes (a model).
- **How it showed.** 20 for 0.20 was trusted once the stock was confirmed. Version 4 flagged it.
- **Cause.** My rule that trusted quotes stand still also kept a first one from being taken.
- **Fix.** A first quote is taken.
- **Test.** `MarkGateTest.anOptionThatIsListedWhileItsStockIsSuspectIsJudgedToo`.
- **Cost.** None.
