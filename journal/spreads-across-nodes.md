# What ties a spread's forms together

This describes version 5. [Version 6](declared-spreads.md) replaced the rule.

A node tied a summary to its legs in its memory, and each fix had saved one more piece of that as an alias. Five of eight open faults came from those pieces. Two rules replace them.

1. **All that a node remembers of spreads is made of `FillTrace`s, and the shard keeps those.** After a Logon the node reads each shard's, and takes them in by the same code as a report of its own.
   Pairs are aliases at the shard, and no leg is paired without asking.
2. **The shard decides whose charges are booked.** `TradeCharges` knows each trade's order, keeps a summary's charges apart from its first leg's own, and sees every bust.

| Option | Verdict |
|---|---|
| The shard pairs the legs too | The cleanest, but a cluster in the middle of an upgrade can't take the new input, so the node's pairing would have had to stay beside it. On paper only |
| An index of every fill by its figures | No horizon, and no wait at a Logon. It doubles the store for FIX, and "within 100 orders" has no meaning in it. On paper only |
| Reading the end of the store of identities | No new state, but the store has only each order's first fill, and other sources bury a quiet one. On paper only |
| Asking the venue for its last messages | It needs a venue that keeps them. On paper only |
| **A short trail for each source** | Chosen. A plain fill adds no input, since the shard makes its trace |
| Booking a summary's charges only as far as they exceed its legs' | Exact when one leg is busted, but a correction in one form can't be told from the first of two. On paper only |
| Counting an order's busts by instrument, to tell when a whole fill is busted | Tried. Lone busts of different legs of two fills passed for a whole one, in 2 of 400 seeds. `WholeBusts` goes by the summary, or by time and ratio |

`BookedLegs` stays. Its aliases tie marked legs of one time at any distance, and on another session.

A shard that is down at a Logon must not hold up the others' fills. So plain fills wait a second for its traces, and are then read without. Their batch is not settled until the traces have come, and the fills have been read again by the ordinary rule.

## Tests

`ModelSpreads` is a venue with its own habits for each seed: marked legs or not, leg prices or not, one OrderID or several, charges in either form or both, and zeros. It corrects and busts in either form.
`AnySpreadTest` kills the node at every input of a seed's reports. The session then moves between two other nodes, and some batches are lost. `AnyVenueTest` plays the same venue against the whole session.
Each account must be exact or flagged, and unflagged unless the manual says otherwise.

The first form of `AnySpreadTest` also wanted the same flags after every death. It found that a failover can change which form's charges come first, and so whether a correction was flagged.
A correction that only repeats what its form had stated now flags nobody. A bust of one leg can still be exact in one play and flagged in another.

## Cost

A shard keeps up to 2,000 fills for each of 64 sources, in its heap and its snapshots. A leg, a summary and a fill with no OrderID are one more input each, and a charged fill has two more notes. None of it was timed.
