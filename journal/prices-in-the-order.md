# How prices enter the order

## The problem

Three sites receive 1.5 million ticks a second each, at slightly different moments, and must give identical answers for
the same tag. Raw ticks are about 36 MB/s, and the far link should carry at most 3 MB/s of prices, ideally 1.5. Any
site's feed may die, lag or lose instruments, the leader's included.

## Decision

Each site conflates. The leader journals the changed marks every 5 ms, with each feed's watermark. The other sites send
it only what the journal has not shown in time.

Two alternatives were rejected on arithmetic and not built. If every site always forwarded its marks, the far link would
carry 2.6 MB/s more on every normal day, all of it duplicates. If only the leader's feed counted, a dead feed there would
need a change of leader, and a feed that loses some instruments would never be noticed.

## Coding

Measured with `MarkBytes` on the benchmark's ticks (microsecond times, prices in cents), on a shared machine:

| Epoch | Marks/s | Fixed-width blocks, MB/s | Variable-length blocks, MB/s |
|---|---|---|---|
| 1 ms | 899,000 | 3.78 | 3.35 |
| 2 ms | 803,000 | 3.34 | 3.01 |
| 5 ms | 675,000 | 2.87 | 2.61 |
| 10 ms | 578,000 | 2.48 | 2.26 |
| 20 ms | 488,000 | 2.11 | 1.92 |
| 50 ms | 366,000 | 1.58 | 1.46 |
| Encode and decode, ns a mark | | 15 and 6 | 38 and 17 |

Both work on blocks of 128 marks in three columns (gaps between ids, prices, times), less the block's least value and
common divisor. The fixed-width coder is in commit 40affab. The variable-length one won: 9% fewer bytes for about 0.1 ms
more per epoch, where the fixed one had only 4% to spare under 3 MB/s before any framing. The gain is smaller than I
expected. Times and prices are close to uniform within a block, so there is little skew for a code to use.

The 1.5 MB/s aim is missed by 1.1 MB/s. The table shows why a longer epoch is a poor lever: ten times the wait saves 44%,
since a Zipf tail keeps supplying new instruments. Source times are a third of the bytes (1.77 MB/s with millisecond
times), and they can't be dropped: a tick that repeats the old price must still outrank a late one. Coding prices against
the previous epoch would save perhaps another byte a mark. It was not built, because an epoch would then be unreadable
without the state before it, and a new leader does not know that state until its predecessor's tail has settled.

5 ms is the shortest of these lengths that fits in 3 MB/s.

## A new leader cuts at once

Waiting for its first commit would add a far round trip to every age in a failover. So a new leader assumes that nothing
uncommitted will survive: its first epoch holds every mark that its committed journal lacks. If the old tail does commit,
the repeats lose to themselves under latest-wins. Within a term, epochs commit in order or not at all, which is why they
are never forwarded to another leader.

## Pacing

At first a lagging ledger only lengthened epochs, up to 50 ms. Then the first sweep after a full load was seen to take
2 s, which would queue 40 epochs that each need a sweep of their own, with fills behind them. The leader now also pauses
while four are unswept. Conflation holds the ticks meanwhile.

## Cover over a lossy path

A watermark from another site is true only if the leader has every mark before it. Repeating all unshown marks in each
message would be simplest, but a mark stays unshown for up to ten messages from the far site. So messages are numbered, and
each names the oldest one that it still depends on. The leader believes a watermark only if it has that whole run, and
otherwise asks for a resend. With 5% of messages lost, the worst age in simulation rose from 56 to 75 ms.

A first sketch resent each overdue batch separately. During a partition every batch would have grown to the whole book, so
a resend now merges all of them into one and backs off to a second.
