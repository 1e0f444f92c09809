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

The table shows why a longer epoch is a poor lever: ten times the wait saves 44%, since a Zipf tail keeps supplying new
instruments. [mark-bytes.md](mark-bytes.md) has what else can be left out.

## A new leader cuts at once

Waiting for its first commit would add a far round trip to every age in a failover. So a new leader assumes that nothing
uncommitted will survive: its first epoch holds every mark that its committed journal lacks. If the old tail does commit,
the repeats lose to themselves under latest-wins. Within a term, epochs commit in order or not at all, which is why they
are never forwarded to another leader.

## Pacing

The first pacer sampled whether any epoch was unswept, and steered that share toward a half. An epoch that only waited behind
fills looked dear to it, so rounds stretched to 100 ms in every burst, just when freshness was scarce. Its turns went by counts of marks
that had been fitted to one book and one engine. Together they had fourteen constants.

The ledger's threads now time each slice of their own work on an epoch. A round is three times the busiest thread's work, from 5 to 50 ms, and is divided
into turns of about 2 ms of work. Time on the clock was chosen over CPU time, because a thread that is kept from its core holds fills up just as much.

One run on three sites, with scale 1, seed 7311 and 200,000 fills a second, changed that multiple every 10 s. These are the medians of each second's p50 and p99 at
the leader's site, in ms, over 36 s for each:

| Round, as a multiple of its work | Tick to shortfall | Fill to answer |
|---|---|---|
| **3** | 56 / 95 | 24 / 87 |
| 2 | 59 / 104 | 26 / 96 |
| 1.4 | 49 / 99 | 34 / 116 |

I had hoped that shorter rounds would bring ticks under 70 ms. They take from fills and give ticks little, so only cheaper epochs can do that.

Two limits remain. The first sweep after a full load can take 2 s, so the leader pauses while the workers have 50 ms of epochs' work
ahead of them. And rounds grow once a commit is over 50 ms late, which relieves a narrow link and needs no cap on epochs in flight.
I first made a round at least a quarter of any commit's wait. That lengthened rounds whenever a metro site was dark, and a test of the far site's ages
went from under 200 ms to 211.

## A feed that lags at the leader

A follower waited for each tick to show in the journal: 25 ms, a round and one and a half round trips. With the metro sites' feeds 600 ms behind and
rounds of 50 ms, that wait and the way back made every answer just too old, for as long as the lag lasted. Ticks took 266 ms to show at p99.

| Option | Result |
|---|---|
| Stop waiting while the journal's watermarks are relayed ones | The epochs can't show when the leader's own feed is back. Not built |
| The leader reports its watermarks, and each follower decides | Both would relay, and a leader that is merely slow would look like a lagging feed. Not built |
| **Followers offer watermarks that the leader should have by then, and it asks for the feeds that it lacks** | 131 ms at p99. Offers queue behind the leader's own ticks, so a slow leader asks for nothing |

A follower offers only what the journal has not shown, so the near site is silent on a normal day. When both relay, the nearer one's watermarks always come
first, and the leader stops asking the other.

## Cover over a lossy path

A watermark from another site is true only if the leader has every mark before it. Repeating all unshown marks in each
message would be simplest, but a mark stays unshown for up to ten messages from the far site. So messages are numbered, and
each names the oldest one that it still depends on. The leader believes a watermark only if it has that whole run, and
otherwise asks for a resend. With 5% of messages lost, the worst age in simulation rose from 56 to 75 ms.

A first sketch resent each overdue batch separately. During a partition every batch would have grown to the whole book, so
a resend now merges all of them into one and backs off to a second.

## When a site relays, and when the leader cuts

| The leader's copy of a feed | What another site does |
|---|---|
| Is dead, or lags by more than 25 ms plus a round | The leader sees that from the site's watermarks, and asks for the feed. The site then sends all its ticks at once, until the leader has caught up. If both other sites can, the nearer does |
| Lost some ticks, with no gap in its numbers | The site sends them as [late ticks](../docs/prices.md#late-ticks) |
| Seems whole, but the site's own ledger is too far behind to tell | The site sends every tick, until its ledger has caught up |

After a change of leader a site waits up to 50 ms for the first epoch. A node that has just started, or has been cut off,
stops relaying once 262,144 of its ticks are outstanding, until it has caught up.

The leader cuts an epoch as it takes office, before it admits any input. After that it cuts one only when a mark or
watermark has changed, other inputs were journaled, a split is due, or expiry dates end for the day.

A *round* is the time from one epoch to the next. `status` shows it as the epoch interval.
It lasts 5 to 50 ms, and grows with the work that an epoch causes.
It can be longer in an overload, or while a link or a follower lags. Ticks are conflated meanwhile, and never queue.

An epoch has the marks of every feed, and fills wait while it is applied. Over 65,536 marks are split into several epochs, and the
watermarks come with the last.
