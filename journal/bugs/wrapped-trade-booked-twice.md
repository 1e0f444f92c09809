# A trade in CME's wrapper was unknown by its ExecID

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The day's file doubled it.
- **Cause:** It was saved only under its trade number.
- **Fix:** It gets the ExecID as an alias. If a file or a capture came first, the trade number becomes the alias. An execution that says the same
  under an alias is a duplicate.
- **Test:** `BookerTest.aWrappedTradeIsKnownByItsExecIdInEitherOrder`.
- **What failed:** Saving it under the ExecID would book a resend of a trade from before the upgrade again. Such a trade gets its alias only if it is
  resent.
- **Cost:** One look-up for each batch of wrapped trades, and one more record for each.
