# A tick that was passed over left an old price fresh

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** A stock went to a spare feed and back. Its first feed's tick in between was passed over, and the old mark stayed fresh.
- **Cause:** The gateway and the session dropped ticks outside a token's scope, so the price desk never knew of them, and the feed's earlier mention still counted.
- **Fix:** A message carries its sender's scope to the desk, which judges it in one place. A tick that is passed over withdraws the mention, and the feed is asked for an image if the instrument moves to it.
- **Test:** `ScopeTest.aFeedIsAskedForAnImageWhenItIsGivenAnInstrumentWhoseTickWasPassedOver`.
- **Cost:** Such a move costs the feed an image. Holding those ticks instead would let a spare feed's token fill the memory. The look-up by name for each tick is gone.
