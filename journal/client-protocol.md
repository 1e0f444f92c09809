# The client protocol

A client must put millions of fills a second into a shard, add almost nothing to the wait for an answer, leave a dark
site well inside the 250 ms of freshness, and never show an account going back. All figures here come from a 32-core
machine shared with other jobs (load average 4 to 33), where equal runs differ by up to three times. So only large
differences mean anything. The rates are from `SessionBench`: one client, loopback TLS, a replica that answers at once.

## Fills are packed columns; everything else is Smile

The far link allows 20 bytes a fill, and a row of fixed-width fields is 48. Each column of a batch is stored as offsets
from its least value, in as many bits as its spread needs, after taking out a shared power of ten (prices are whole
cents in units of 10^-8). A source's sequence numbers are steps from its previous row, which usually take no bits. The
client link and the journal use the same codec, with different tables behind the names.

Bytes a fill on the benchmark's peak workload, with all names known:

| Fills in the batch | 1 | 8 | 32 | 128 | 1,024 |
|---|---|---|---|---|---|
| One source | 33.0 | 10.9 | 8.6 | 8.4 | 9.3 |
| Six sources | 32.1 | 13.1 | 10.3 | 10.0 | 10.4 |

The header dominates below about eight fills. That is also when there is little traffic, so no timer holds a batch back:
a batch is whatever arrived while the client's thread was busy. One fill and its answer take about 150 µs.

[Executions](executions.md) later joined the columns. Rare inputs and queries are records in Smile, so a new one needs no wire work. Two things went wrong with that.

- No query could be decoded in the first version (`4f6065f`). We assumed that Jackson would find a sealed interface's
  subclasses by their simple names, and it does not. The first round-trip test caught it.
- The first use of Smile took 51 ms, and each further class 22 to 26 ms. On a network thread that is long enough to be
  taken for a dark node. Both ends now warm up the frequent classes on another thread.

Lists of answers have their own coding, as an export's own duration counts toward its age. For 120,000 answers, encoding
and decoding took 13 to 49 ms and 2.8 MB, against 144 to 354 ms and 7.3 MB in Smile: about the whole freshness budget.

## One dictionary for a shard, told to each connection as needed

With a dictionary of its own for each connection, a failover would mean building every unanswered batch again. Sending
a shared one whole would put megabytes ahead of the first fill. So the shard's three connections share the numbers, and
each is told a name just before it first uses it. A full dictionary is not reset; further names travel as literals.

We expected the dictionary to make the client faster, and a flat hash table to help again. Neither showed. These were
one-line patches, run three rounds each and not committed:

| Names | Million fills/s |
|---|---|
| Dictionary in a `HashMap` (kept) | 1.95, 2.75, 2.43 |
| Dictionary in Agrona's open-addressed map | 1.85, 2.62, 2.69 |
| No dictionary: four literals in every row | 1.64, 2.48, 2.60 |

A profile put about a third of all samples in hashing and looking up names, which looks like cache misses on the strings
themselves; every variant touches those. The dictionary stays for the node's sake: it resolves a name once for each
connection, where literals would need four look-ups a fill before they could be journaled as ids. The last row leaves
that cost out. Agrona was not worth a dependency. Reads do send literal names, so that asking for unknown accounts can't
fill the dictionary. [answer-path.md](answer-path.md) later changed that, the table, and the map of the next section.

## A token alone does not keep answers in order

A token orders a call after all that was seen before it began. Calls in flight together can still overtake each other:
an acknowledgement waits for every partition and a read for one, and after a failover two sites answer at once. We
considered delivering replies in the order of their calls, which would hold every read behind a commit, and reading
again when an answer is old, which a hot account could repeat without end. Neither was built.

The client instead remembers each account's latest answer while an older call is in flight, and gives that, aged, in
place of an older one. It is dearer than we guessed:

| Million a second | Reads | Fills with answers |
|---|---|---|
| Without it (wrong) | 4.41, 4.90, 4.20 | 1.90, 2.15, 1.83 |
| With it | 1.78, 1.82, 2.03 | 1.18, 1.63, 1.27 |

It stays, because order is a promise and a second client doubles the rate. The first version scanned the map every 5 ms,
which was 5% of the samples; `f2f8597` scans only when it has doubled.

## Leaving a site

The client pings and the node answers, where the first plan had nodes send heartbeats. So an idle client costs a node
one ping a second, and each reply is also a clock sample. The risk is that a node which stops reading, to push back,
looks dark. Its bound (600,000 items) is therefore above the client's two (262,144 each).

Silence counts only time in which the client's own timer ran on schedule, so its own pauses are not blamed on a node.
With the home node frozen 20 times on loopback, the next fill was acknowledged by another site after 31 to 41 ms.

A false alarm must be cheap, as a loaded machine will raise some. A call goes at most once on each connection, the old
copy is not cancelled, and the first reply wins. Unanswered inputs go first on the new connection, which keeps their
order. The first version retried a declined call every 20 ms; on reading it again, a full window would have been encoded
and decoded 50 times a second by a node that was trying to catch up. Calls now rest 500 ms unless a node is serving.

## The age of an answer that waited

A read adds its whole call to the age. For an acknowledgement that would count the commit, up to 200 ms in a failover,
and turn fresh answers stale; a stream event has no call at all. So the node stamps these with its monotonic clock, read
before the ages were. A ping sent at client time `c` and stamped `n` shows that node time `t` came no earlier than
`c + (t - n)`. The client keeps the best such bound, less 0.1% for drift. It errs only toward older, by about one
one-way trip.

## A feed owes a set, not a queue

For each node a publisher keeps the set of instruments that changed, and reads their latest ticks as it sends. With
eight parts in flight at most, a slow node gets fewer ticks and never a backlog, and an image is just the full set. One
shared queue of encoded messages would encode once for all shards, but a lagging node would overflow it and need an
image, 1.2 million ticks on the wide book, when it could least take one. That was not built.

## The client's timings

| Event | The client |
|---|---|
| The node is silent for 30 to 45 ms beyond its round trip, or for half as long as inputs had already been waiting (250 ms at most) | Moves to the nearest site that is serving, and sends what is unanswered again, in order |
| The connection breaks, or the node says that it is not serving | Moves at once |
| The node turns one call down | Tries that call at the other sites |
| Home has been well for 200 ms | Moves back |

A client keeps a connection to every node. It pings the nodes in use every 10 ms and the others every 200 ms; when idle,
all of them once a second.

The client sends a shard about 130 ms of work ahead, and holds the rest. Calls that arrive together share a frame, and a lone one is sent at once. After a frame of
inputs the next call waits for up to 1 ms, or up to 2 ms if frames went to two or more
shards. Reads from many callers at once are gathered for up to 1 ms too.

A feed's publisher keeps
each instrument's latest tick and sends the changes every 2 ms (`feed(name, interval)`). Past 2.5 million changes a
second, counted once for each shard, it waits at least 8 ms. A slow node gets fewer ticks, and a node that missed a
message or restarted gets an image.
