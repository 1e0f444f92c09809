# Pushing answers to a desk whose fills come by FIX

## The problem

FIX has no channel for answers. A desk learnt an account's new figure in four trips: the report, a TestRequest's Heartbeat, a confirmed read for a token, and the read itself.
In a traced run at the peak, with warm nodes, the median of 93 ms was 25 to save, 23 for the Heartbeat, 32 to confirm and 9 to read. A prototype that handed answers to the gateway had a median of 30 and a p99 of 141, against 334. It had no subscriber, and its answers were not checked.

## Options

| Option | Verdict |
|---|---|
| Send answers down the FIX session | The venue is not the desk, and each site's desk needs the fills of all sites |
| The node values each batch's accounts and queues them for each subscriber | It values a busy account many times a millisecond, and needs a bound, a conflating queue and a gap protocol for each subscriber |
| **The subscriber asks for the accounts that have changed after its position, and the call waits at the node for news** | Chosen |

The ledger keeps, for each account, the position of its last change. That costs a fill one store. A call scans that table, which is 1 MB for 120,000 accounts, and then is an ordinary read.

- Positions and accounts' ids are the same at every replica. So the call changes site as any read does, and a cursor resumes anywhere, with no state at the node.
- A slow subscriber asks less often, and so gets each account's latest answer. It can't make a node queue anything.
- A pass is cut into pages of 4,096 accounts, so that a new subscriber does not stop the workers for long. The cursor moves to the first page's position when the last has come.
- A restored ledger does not know when each account changed. It gives every account to a subscriber whose cursor is older than its snapshot, which repeats answers and misses none.

The cost is up to a millisecond for the sequencer's thread to notice the news, and another between passes.

## Timing it

An answer's tag does not say which fills it includes, and a FIX sender does not know its fill's position.

| Option | Verdict |
|---|---|
| Put the time of the account's latest trade in the answer | Another session's later fill would end the wait early |
| List each page's trades | Only the benchmark would use it, and it can't be conflated |
| **A TestRequest may ask for a read token in its Heartbeat** | Chosen. A desk that polls can also use it, and needs no confirmed read |

The benchmark notes when its cursor passes each position, and joins that with the token afterwards. The token may cover a little more than the fill's batch, so the wait is an upper bound.
The venue still follows every write with a TestRequest, as in a polled run. If an account had a stale answer at any time since its fill was due, the wait goes on until a read is fresh.

## Review (by a model)

A Python desk with a scoped token followed two shards while its site was killed, another was frozen and the third was killed. Of 324 pushed answers none went back or was out of scope, and every account ended with all its fills.
Sixty were compared with a read at their positions, and all were equal.

- A dividend pushed nothing, although the manual said that it would. Whatever the ledger sends to all holders is resolved by the workers, and never passes the table of positions. The manual now says so. To push these too, the workers would have to report whom they changed.
- After a pause of three seconds, the Python client gave out the buffered heartbeats as fresh. It now ages them.
- With 200 idle HTTP subscribers at one site, a serial sender's rate fell from 168 to 90 fills in three seconds, in one run on a busy machine. A subscriber can't make a node queue anything, but many of them do take its CPU.
- The benchmark's wait ends only when the cursor has passed a position that covers the fill, so reading the code found no way to end it early. It takes the product's word for that cursor: a missed change shows only if the account had no other answer from 50 ms before the fill.
