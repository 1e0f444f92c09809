# A refused trade left its account looking complete

- **Found by:** a tester of the back office (a model).
- **How it showed:** Trades of a closed source and of an old date hid shortfalls of 2,500.
- **Cause:** A refusal raised no doubt.
- **Fix:** A sound trade, amendment or cash movement for which the shard has no place flags its account, unless a cut-off covers it. Bad input, such
  as a negative price, still changes nothing.
- **Test:** `UnbookedTradesTest.aFillOfAClosedSourceFlagsItsAccountUnlessAStatementCoversIt`, `anExecutionOfADroppedDateFlagsItsAccount`.
- **Cost:** A closed source's numbered fills can't be told from new ones, so loading them again flags their accounts until a statement covers them.
