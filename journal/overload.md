# Overload

**Chosen:** a window at the leader, credits from a follower that lags, live fills ahead of old ones, and a client whose inputs in
flight are bounded by time. [architecture.md](../docs/architecture.md#overload) has the rules, and `Timing` has every time.

## The problem

An epoch waits for every input ahead of it in the journal. The first leader journaled whatever arrived, and on a starved machine 85% of
answers were stale, and 1.2 million fills were sent twice. So inputs must wait outside the journal, where epochs pass them.

The second design did that, with rates fitted to the benchmark: a follower named a rate, but the leader never went below 1.5 times the
recent mean, up to 7 MB/s. On three sites at the peak, fills waited 25 s and 4% of answers were stale, with the workers half idle:

- In a lasting overload the mean is the overload, so back-pressure did nothing, and followers turned stale.
- Their clients then left, and resent up to 262,144 inputs each. A third of the journal's bytes were such copies.
- The leader had one line for each node, so a backlog blocked the live fills that entered at the same node.

## The leader's window

| Window | Verdict |
|---|---|
| A fixed size | Not built. What is 20 ms on a server is most of a second on two shared cores |
| Stop when the oldest entry is too old | Not built. By then a burst of any size is in the journal |
| What the ledger applied in the last 20 ms | Not built. One long epoch, or a failover, would close it |
| The ledger's best recent rate, times its queue plus the waits for a commit and for epochs | Chosen |

Samples of 25 ms can fall between epochs and overstate the rate, so a sample is a whole round. The wait for a commit needs a limit: on a link
that is too narrow, a longer wait opens the window, which lengthens the wait. In the simulator, with one metro site dark and a far link of
1.2 MB/s, no limit gave 440 stale answers, 100 ms gave 32, and the far round trip plus one queue gave none.

The wait behind epochs was at first left out. With a build whose epochs took most of the workers' time, a window took longer than it allowed for,
which lowered the rate and so the window, down to its least size and 60,000 fills a second. Four settings then took turns of 5 s on three sites, at
`--scale 1 --steady --fills 500k`. Snapshots came about once in each round of turns, so small differences rank nothing.

| Queue, ms; allows for epochs | Fills a second | Stale answers in 16 s |
|---|---|---|
| 21; no | 361,000 | 163 |
| 21; yes | 397,000 | 4,216 |
| **16; yes** | 379,000 | 8,432 |
| 10; yes | 435,000 | 0 |

A queue of 10 ms did best there, but with light epochs it left the busiest worker idle for nearly half of the time, so 16 lies between.

With another seed, on slower machines, epochs alone took about 70% of the leader's workers. Then no setting was good. With no allowance the
metro sites' rate fell to a fifth, and almost nothing was stale. These took turns of 3 s at `--scale 1 --seed 7314 --fills 550k`:

| Share of the epochs' work allowed for; longest round, ms | Fills a second | Stale answers in 18 s |
|---|---|---|
| All; 50 | 269,000 | 697,000 |
| **Three fifths; 50** | 239,000 | 140,000 |
| All; 100 | 274,000 | 596,000 |
| Three fifths; 100 | 316,000 | 264,000 |

Prices come first, so the freshest was chosen. A queue of 32 ms, or a lag of 83, multiplied the stale answers and gained no rate.

## Followers

| A follower that lags | Result |
|---|---|
| Slows the leader to a fixed 7 MB/s | One that was slower still had 68,159 stale answers in an auction |
| Names a share of its best rate, with a floor of 1.5 times the mean | Trims a surge. 48% stale at 1.3 times the shard's capacity |
| Stops all intake | Failed. The far follower's word comes 35 ms late, so the shard runs in bursts |
| Asks for half of its best rate; grants credit only from 60 ms | Both failed |
| Has a window of its own at all times | Not built. The far follower's would limit every burst, since it reports a round trip late |
| **Grants credit for three quarters of what it applies, from 42 ms** | On slowed local nodes, stale answers at a follower fell from 76-92% to 0-0.2% |

Credits let one sick follower slow its shard, so they have two bounds. The leader always grants a quarter of its own rate, and stops waiting
for a follower that is so far behind that its clients have left. A follower that can't take the quarter reaches that point by itself.

## Backlogs

A line for each connection keeps its order with no other rule: the line has the priority of its first batch. An earlier version moved a
connection to a backlog line until nothing of it was in flight, which a busy connection never achieves. Strict priority starved a late site for
15 s, so backlogs get a sixteenth.

I expected to protect live fills further by giving backlogs a shorter queue, and stopping them sooner for a follower. But in a lasting overload
every fill is late, so that only lowered the rate. These four settings took turns of 5 s in one run on three sites, at `--scale 0.5 --steady
--fills 800k`. Sites A and B were backlogs, and C's fills were live. The live queue was then 21 ms.

| Backlogs' queue; a follower's lag, ms | Fills a second | C's p99, ms | Stale answers in 16 s |
|---|---|---|---|
| 10; 21 | 494,000 | 81 | 206 |
| 21; 21 | 543,000 | 93 | 596 |
| **21; 42, as for live fills** | 603,000 | 90 | 0 |
| 40; 60, for live fills too | 736,000 | 113 | 24,680 |

The last row shows the price of freshness. A longer queue keeps every worker busy, and the slowest follower pays for it.

## Repeats

Resent history changes nothing, yet every replica judged it, and it took room from live fills. Now the node that takes a late batch asks its
own ledger first. An identity that is saved in committed state is saved for ever, so the verdict is safe however far behind that node is.
A batch with any other row is journaled whole. So is one that wants answers, since a node that lags could give an older answer than its client
has seen elsewhere. A repeat whose original turns out to differ is journaled as a comparison, as it was before.

The first version answered at once. The history checker then caught a site acknowledging repeats 0.9 s after it was cut off. They were true, but a
minority must acknowledge nothing, so the reply now waits for the leader's confirmation, as a read with no token does.

## Clients

A client sends only as much as it has lately had answered in about 130 ms. More would only wait at the leader, and be sent again at a change of
site. Callers are not blocked by this: the rest waits in the client, up to `maxInFlight`.

## Each policy's test

`FlowControlTest` runs the simulator with a real node's bounds, a cost for each fill, and links of a given bandwidth. Each policy was taken out in turn:

| Without | What failed |
|---|---|
| The window | A gap of 211 ms in other clients' acknowledgements, against under 70 |
| Credits | 169 stale answers at a follower of half the speed; 119 behind a narrow link |
| Giving up on a hopeless follower | 79,000 of 200,000 live fills answered |
| The floor of a quarter | 8,800 live fills in 450 ms, against over 11,250 |
| Ignoring a node that has been away | Live fills waited 144 ms as it returned, against 41 |
| Priorities | Live fills waited 436 ms behind a backlog, against 32 |
| The backlog's share | 1,000 of its fills moved in a second, against over 10,000 |
| Answering repeats at the node | 320,220 journal positions, against under 2,000 |

## Left as it is

- Where epochs leave the workers little time, an overload still makes a few percent of answers stale.
- A follower that can't keep up with the epochs alone turns stale. The leader paces them by its own workers.
- The window counts bytes, and some inputs cost far more for each byte than fills do.
- After a run of cheap inputs the window is too wide until the rate fades. In the simulator, 200 ms of them at a third of the cost made no answer
  stale, and at a fifth 108 of 612. The second design's ceiling, 64 MB/s or more, lay far above both rates, and was dropped.
- Repeats of text identities, such as FIX fills, are still journaled, as a backlog.
