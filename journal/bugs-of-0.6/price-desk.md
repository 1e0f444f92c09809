# The price desk

| Problem | How it was known | Fix |
|---|---|---|
| The older of two prices for one time passed as fresh | Two seeds of `AnyCopyTest`, and `CorrectionsTest.aRelayThatAnImageHasOvertakenUndoesNoCorrection` | [Relays state their copies' positions](../price-positions.md) |
| A lagging peer's watermark covered a new mention | `OmissionsTest.soItDoesWhileThePeersAreBehindWithTheJournal` | Relays state the last epoch that their sender has applied |
| A feed with whole seconds made instruments stale | `WholeSecondsTest.aPriceThatReturnsWithinASecondDropsNoInstrument` | Narrowed by the same rule |
| The previous owner's tick named a listing that a file had priced | A test of the ledger, now `StaleByInstrumentTest.aPreviousOwnersTickDoesNotNameAListingThatAFileHasPriced` | The desk names no instrument on a tick from a time when its symbol meant another |
| Nodes of version 6 and earlier gave old prices as fresh | Fault runs of upgrades | Such nodes are no longer peers, and the desk's code for them is deleted |

## The previous owner's tick

The desk asks the ledger's table of names, which any thread may read, and only for a feed's first tick of an instrument after each image.
The alternative was for the ledger to tell the desk of each change. That needs a hook wherever a symbol can change hands, and a second copy of the rule.
An option that a split has renamed is not affected, unless its new symbol was another option's.

A forgotten contract's name is not covered, because only the ledger's thread may read the record of those names. It stays among the known issues.

## What is left of the false flags

A follower still disputes a price that it has seen replaced, although the leader could now order it. While it does, its copy does not cover that instrument.
If no other copy is live, the instrument is dropped for a moment. Seed 125 of `WholeSecondsTest`'s mixture shows this, as it did before.

## A wrong guess

I expected the stated rule, to drop an instrument whenever a price wins from behind the watermark, to be enough. It ended the wrong prices,
but a copy that conflates a price and its reversal relays nothing, so feeds with whole seconds met that case several times in a run of four seconds.
