# A replay at one site undid a correction

- **Found by:** A tester of prices (a model).
- **How it showed:** A handler restarted and replayed from before a correction. The misprint was the mark at every site until it got that far.
- **Cause:** Only an old image over HTTP was kept from correcting. Any other old message was dated as new.
- **Fix:** A replaying or late copy's price for the standing mark's time is withheld until the copy has caught up.
- **Test:** `CorrectionsTest.aReplayThatStopsBeforeTheCorrectionDoesNotUndoIt`, and `AnyCopyTest`.
- **Cost:** See [the design](../price-order.md#cost).
