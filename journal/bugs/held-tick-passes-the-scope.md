# A held tick priced another feed's instrument

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** A token of the feed `bonds` ticked a symbol before it was defined as a stock of `main`, and set its mark.
- **Cause:** Any token may tick an undefined name, and a held tick was not judged again.
- **Fix:** Ticks are held apart by the feeds that their senders may price, and are judged on definition.
- **Test:** `ScopeTest.aHeldTickIsJudgedWhenItsInstrumentIsDefined`.
- **Cost:** Two such senders' ticks of one name take two places among the held ticks.
