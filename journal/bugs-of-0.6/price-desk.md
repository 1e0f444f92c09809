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

## Review

A model reviewed these changes. It traced the two seeds of `AnyCopyTest` that still failed, and ran new ones, including a new form in which faults come
in pairs and nodes fail more often. That form failed 4 of its first 7,000 seeds. Each cause let an old price pass as fresh, and each seed is now a test.

| Seeds | Cause | Fix |
|---|---|---|
| 403771, 407786 | A deposed leader had a correction from a peer. Its own copy gave the same price with an earlier date, which lost to the journal's mark, so it relayed nothing | Such a tick takes the standing mark's date |
| 12 | A leader's own tick had left the backlog while it waited, and its term ended before the price committed | A deposed leader puts its winning prices back |
| 510138 | An epoch displaced an offered price, and the winner kept the loser's later position | The position goes back to the feed's watermark |
| 4750 | An abandoned price was given the present position of its sender's copy | Its own time stands in |
| 519824 | An abandoned price won and dropped its instrument, but a peer's mention of the other price was on its way | Every peer must confirm that epoch first |
| 1459, 2899 | A restarted peer reported lacking nothing, and the leader applied that to its last process's watermark | A ping from a new process ends the old one's watermarks |
| 529583 | A new leader cut a watermark before it had applied the last term's mention of an instrument that its copy lacked | A term's first epoch repeats the drops, for up to 16,384 instruments |
| 525439 | During an upgrade a relay can't say that its price is abandoned | A price that the leader's own copy refutes drops the instrument |

A position is used in two ways. A price waits for it, where later is safer, and a watermark is trusted up to it, where earlier is safer. So it must belong to the standing price,
and two of these causes were positions that did not. The fallback of dropping an instrument at every tie was not used, except during an upgrade.

With all of these fixes, the three forms ran 10,000 new seeds each, from 600001, and none failed. Their shares of stale reads were 5.81% with faulty copies,
6.07% with failing nodes and 8.24% with whole seconds. The author's were 5.96%, 5.97% and 7.98%, on other seeds.
The forms with times in nanoseconds and during an upgrade passed 4,000 each.

**The bug is not ended.** The new form failed 2 of 12,000 more seeds, 710502 and 715626, and `AnyCopyTest.soItIsWhenElectionsFollowEachOtherQuickly` is expected to fail.
Both have whole seconds, and at least two elections within about 150 ms. In both, a new leader cuts an old price with no drop soon after it takes the lead.
The likely cause, which was not confirmed, is that it has yet to apply the last term's later price and watermark. The next thing to try is to drop the instrument of
every tie that a leader decides before it has applied an epoch of its own term. That would cost feeds with coarse times some stale answers at each failover.

`DeskSpeed 1`, timed by its thread's CPU time in four pairs of simultaneous runs on a busy machine, gave these medians for each round:

| Desk | Version 7 | Now |
|---|---|---|
| Leader | 4.2 to 4.7 ms | 3.0 to 3.9 ms |
| Follower | 3.5 to 3.9 ms | 2.9 to 4.0 ms |

The gain is unexplained, so this shows only that a tick costs no more. Relays grew from 13 to 20 kB a second.

The changes to existing tests are as strict as before. The deleted tests were all of peers of version 6 and earlier. A position wraps after 2.4 hours, so for about
one tie in 100,000 on an instrument that has been quiet for so long, it seems recent. That was found by reading, and has no test.
