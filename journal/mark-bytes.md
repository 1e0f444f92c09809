# Fewer bytes for a mark

## The problem

Every shard journals every mark, so the far link carries them once for each shard. At ten times the benchmark's scale that is 10 to 12 MB/s a
shard, and twenty shards would send four times as many bytes of marks as of fills.

## What each part costs

[`MarkCodings`](prototypes/MarkCodings.java) puts the benchmark's ticks through the real column coder, with seed 7311. Times are in microseconds and prices in cents.
The figures are MB/s for one shard.

| Coding | Scale 1, 20 ms rounds | Scale 10, 20 ms | Scale 10, 50 ms | Bytes a mark, scale 10 at 20 ms |
|---|---|---|---|---|
| Whole prices and exact times | 1.63 | 12.45 | 10.45 | 3.96 |
| **Prices as deltas** | 1.15 | 8.93 | 7.55 | 2.84 |
| And times cut to the millisecond | 0.62 | 5.02 | 4.29 | 1.60 |
| And no times | 0.34 | 2.89 | 2.18 | 0.92 |
| And no mark that repeats its price, which 40% do | 0.22 | 1.86 | 1.42 | 0.59 |

## Decision

Prices are deltas. Times stay exact, and a mark that repeats its price is still journaled. That saves 28%, and changes no figure.

### What a delta is from

| Base | Result |
|---|---|
| The mark in force | It needs no new state. But a prices file or a definition changes that mark, and the leader does not know where those will fall among its epochs |
| The last price on the same connection | No stored format changes, but the sequencer would have to decode and rebuild entries, and the disk saves nothing |
| **The last price in this term's epochs, in a table that only epochs change** | Chosen. It costs 8 bytes an instrument, in memory and in each snapshot |

One term's epochs commit in order or not at all, and each term starts again from zero, so a new leader needs to know nothing of the old one's.
A missing epoch used to lose only its own marks, and would now spoil all later prices. So each epoch carries a running hash of the prices, and one that does not
match sets no mark and vouches for no feed.

### Why times stay

They are now two thirds of the bytes, so I worked through a design without them. A mark would carry only its epoch's span of source time. Each site would keep its own
latest exact tick, and challenge a journaled price that differed from it. The leader would settle that by journaling an exact mark. It fails in four places.

| Case | What goes wrong |
|---|---|
| The leader had an instrument's last tick alone, and is lost | Its successor can't tell that its own tick from the same span is older, and the price goes back until the next tick. Today the journal keeps the later one |
| A split is sent after its effective time | A tick from the span around that time can't be placed. The opening print of a quiet stock would be converted twice, or not at all |
| A row of a prices file is dated within the span | It wins or loses by a guess |
| Repeated prices are left out too | A dividend lowers the mark until the first tick after its ex time, and an old row of a prices file outranks a feed that has only repeated itself |

Each could be repaired a commit later by the site that has the exact time, if one has. In between, an unflagged answer would be wrong. Coarser times have the same
cases, only more rarely. So the last three rows of the first table were not built.

## What remains

Twenty shards at scale 10 still send 150 to 180 MB/s of marks, nearly all of it the same marks twenty times. Sending them
[once for all shards](shared-price-journal.md) would save 95% of that and lose no time stamp, so it is the better next step.
