# On a quiet shard, a statement booked a busted fill again

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as 200 shares for none, with no flag. The bust came after the cut-off, and before its fill.
- **Cause.** The fill released the bust, and a batch of fills has no time of its own. So the bust was dated by the last epoch, which was before the cut-off.
- **Fix.** The present is at least the time of the journal's entry.
- **Test.** `LateStatementTest.aBustThatWaitedForItsFillOnAQuietShardIsFromAfterTheCutOff`
