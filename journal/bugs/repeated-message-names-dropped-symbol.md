# A repeated message made a dropped symbol fresh

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A holder went from `never_priced` back to fresh at every site.
- **Cause.** A repeat's ticks counted as mentions.
- **Fix.** They name nothing.
- **Test.** `OmissionsTest.aRepeatOfAMessageFromBeforeTheImageNamesNothing`.
- **Cost.** None.
