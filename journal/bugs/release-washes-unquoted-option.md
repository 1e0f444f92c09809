# A release brought an old quote back with no flag

- **Found by** a tester of these fixes (a model).
- **How it showed.** After an override and its release, a seller needed 367,705 for 422,756.
- **Cause.** An override cleared the quote's pairing.
- **Fix.** It only ends the doubt.
- **Test.** `OptionsAtTheMarksTest.aReleaseBringsTheOldQuoteBackWithItsDoubt`.
- **Cost.** None.
