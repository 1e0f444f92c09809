# Which marks and fills to doubt

## The problem

A print of 0 on a stock held short erased a shortfall of 12,000, and one of 150 on a stock worth 500,000 made a shortfall
of 199,887. A future filled in an exchange's own price scale took 24.7 million from its account. All three answers were
fresh and complete. Refusing such prices is no cure, because real crashes look the same. So they apply, and are flagged.

## What a mark is compared with

| Reference | Why not |
|---|---|
| The tick before | A misprint that repeats is then right, and a slide in small steps is never seen |
| The opening price | Every stock that halves in a year is suspect for good |
| A copy of all marks, taken each minute | Each copy is a pass over every instrument's terms, on the thread that fills wait for |
| **Two marks for each instrument, moved on by its first tick in each 30 s** | Chosen. An ordinary tick reads one cell and writes nothing |

The first three were reasoned about and not built. The reference is 30 to 60 s old. It stands still while the mark is
suspect: a stock that goes 100, 60, 45 would otherwise be trusted at 45 a minute later, merely by waiting.

Periods come from the journal's time. For a tick sent as a record that is the later of the last epoch's time and the
tick's own, since a quiet shard's last epoch may be hours old.

## Thresholds

Version 2 had one `max_move` of 0.5 and let a fill be within tenfold. That passed an inverted currency (1.25 to 0.80), a bond that fell from 98
to 58, a missed 2 for 1 (100 to 50.20) and a fill at a tenth. The defaults now depend on the kind, and a fill must be within twofold. They are
judgement, and were not fitted to market data. The benchmark's crash, in which stocks fall by up to 16.5% in half a second, flags nothing.

## Options

An option's price can honestly move by any share, so version 2 never doubted one. A put at 90 that was quoted at 200 for 2.00 then turned a
shortfall of 719,182 into an excess of 1,274,709. What is certain is a ceiling: a put can't pay more than its strike, nor a call more than its underlying.

Comparing each tick with the option's terms would add a cache miss to most marks, since most marks are options'. But each tick is already compared with
the band in which its option need not be priced again. That band now ends at the ceiling, so only a tick that crosses it does any more work. A fill
reads one float, as a stock's fill reads its mark. Neither cost has been measured.

## Option prices under the ceiling

The ceiling let most misprints through. A put at 2.50 on a stock at 500 ticked as 250, and turned a shortfall of 237,970 into an excess of
2,104,816. A put of 30 that ticked as 0 turned one of 200,000 into an excess of 100,000. A bound that needs no model closes the gap: an option moves by no more than its underlying.
So a trusted quote is a pair, the mark and the underlying at that moment, and the references move on every 30 s as a stock's do.

| Choice | Why |
|---|---|
| Judge when the option is anchored, with its band cut to 0.5% of the underlying | An ordinary tick does no new work |
| Pair a small move with the underlying as it was before | The move may have passed unseen. Paired with the new underlying, a lagging quote would be suspect when it caught up |
| Let a live fill wait half a second for the ticks that could explain it | See below |

A fill's doubt lasts until an operator ends it, and in a crash fills run ahead of the marks. I replayed the benchmark's crash at scale 1 with the epochs held back:

| Epochs held back by | 50 ms | 100 ms | 200 ms | 400 ms |
|---|---|---|---|---|
| Honest fills flagged, if each is judged at once | 0 | 16 | 1,540 | Not run |
| With the wait | Not run | 0 | 0 | 0 |

A wider allowance for every fill would have passed real misprints all day. The wait applies only to a price that a move of 1% for each 10 ms since the underlying's last tick could explain.

The `ledger` thread's CPU, in ns, with all three builds taking turns by the second in one process, over 18 s of the benchmark at scale 1. The machine's load was 70 or more on 32 cores.

| | 0.3.0 | This build, at version 3 | At version 4 |
|---|---|---|---|
| Peak: a fill; a mark | 215; 99.8 | 239; 100.3 | 221; 99.7 |
| Crash | 229; 192 | 244; 173 | 210; 184 |
| Crash again | 225; 188 | 226; 170 | 220; 184 |
| A mark in the crash's worst second | 560 and 580 | 429 and 450 | 575 and 567 |

The first version took 237 for a crash's mark against 205, since a crash anchors every option in every epoch. Narrowing the band once, and working out the ceiling once, paid for the checks.
Version 3 shares only part of that saving, so the checks alone cost at least 6 to 9% of a crash's marks, and a quarter or more in its worst second.

A move of the underlying explains anything from no change to the whole move, so for a minute after a rally of 20% a call's 24 could be misprinted as 0.24 and pass. Judging by the latest quote too would flag a true quote that
follows a lagging one. So only a fall counts, and only to below the intrinsic value.

## Index options that lag

Version 3 took the floor from index options, since a call on a volatility index really trades under it. A put of 20 then stayed at 20 as its index fell 12%, and an excess of
-720,000 read as 240,000. Only a quote can tell the two cases apart, so the option keeps its mark and flags its holders until one comes, even at the same price.

The benchmark's crash raised this flag. I guessed that quotes trailed the index, and twice changed how long a live feed may take. The options were in fact among those that the
benchmark never ticks, so the flag was right, and the benchmark now expects it of those alone. The half second stays, as quotes do trail, but no run has shown that it is needed.

## Two prices for one time

The higher price wins a tie, so that the order of a feed's ticks never matters. That lost every downward correction of a close, as a duplicate. Letting the last one win would
undo the correction whenever the first file was loaded again. So outside a feed the second price is refused.

## Whole images

A feed's silence about an instrument counted as proof that it had not moved, even after the feed had dropped its symbol. One site's image can't decide that, as another site
may have the instrument. So a site that lacks one tells its peers, they answer, and the leader journals a drop if no live copy of the feed has it. An ordinary day sends nothing.
At first a site whose copy had died went on mentioning what it once had, which undid each drop. It is now silent while another copy is live.

## Confirmations

A confirmation can be delayed, and shards see ticks at different moments. Naming a price would make the operator chase a
moving mark, and "confirm if no tick is newer" never succeeds on a live feed. The shard instead remembers when a suspect
mark last *jumped*, and a confirmation covers only jumps before its own time. Its outcome does not say whether it ended a
doubt, because a firm-wide input must have the same outcome everywhere. Only the deciding shard refuses one, for an option's mark that is
above its ceiling or is zero. An operator's word gives no model anything to price such an option from.

## Near zero

One absolute allowance does not fit: 0.10 is two ticks of a penny stock and fifteen times the yen. Currencies get none.
A future's comes from its margin for each unit, which is the only term that gives its scale.

## Cost

`FrontSpeed 1 400000`, in ns, as medians of 24 steady and 8 cold seconds. The three builds ran side by side on a shared
machine with a load of 45 to 110 on 32 cores, so only a row's figures can be compared, and differences of 10% are noise.

| | `4b21a00` | Checks off | Checks on |
|---|---|---|---|
| First version: a fill, steady; caches emptied | 171; 182 | 171; 199 | 216; 304 |
| A mark | 70; 75 | 66; 79 | 79; 119 |
| With the cells read ahead: a fill | 156; 198 | 156; 200 | 182; 202 |
| A mark | 70; 79 | 64; 79 | 74; 91 |

I had guessed that one more array read would be free. It was a cache miss that nothing overlapped, for every fill and
mark. Reading a batch's cells ahead in a short loop removed most of it. Some cost remains in the steady figures.

## What remains

A misprint of less than `max_move` is trusted, and if it stands for a minute the true price may then be the suspect one.
A missed 3 for 2 split is within a stock's default. An option's misprint of under 5% of its underlying passes, such as 20 for 0.20 on a stock at 500.
An honest fill from hours ago is flagged if the option has moved that far since. A correction of a price that a later one has replaced is still a duplicate.
A fill that was doubted only because a split had not been sent yet stays flagged until it is dismissed.
