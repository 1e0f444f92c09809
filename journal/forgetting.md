# Forgetting expired contracts

## The problem

Settled options stayed for ever: 20,000 a day took a node from 33 to 591 MiB in a month, with no trades at all. Most of that is in arrays indexed by the
instrument's id, in the ledger, in each book and in the price desk. So dropping a definition frees little unless its id is used again.

| Option | Why not |
|---|---|
| Keep the name and the settlement price, and drop the rest | Late fills would still settle, but the arrays keep growing |
| Make every such array sparse | A hash look-up on the paths of fills and ticks |
| Undefine the id everywhere | The desk's backlog, feed assignments and the books all assume that a defined id stays so |
| Redefine the id as a nameless stub, and later as a new instrument | Chosen. Books and desk already know how to redefine |

Only the last was built. I first read its month as level from the tenth day, but a longer run showed
a steady 3.5 MiB a day at the node that took the calls. Heap dumps put three quarters of that in the client's dictionary and the connections' copies of it, which kept
every name up to two million. Heartbeats now carry the names' generation, and a client numbers its instruments afresh when that has risen and it has no call
in flight. That alone left 0.8 MiB a day, in buffers that have limits. A daily reset would have needed no change to the protocol, but a constant.
A feed's publisher still keeps every instrument, as its handles are its slots.

That 0.8 MiB was no leak. `MonthIT` first showed 28 MB in 31 days: 14 of it the journal that a node keeps behind its snapshot, which so little traffic takes
months to fill, and most of the rest one more day's ids at rest, and the stream's history with a reason worded for each account. With three million fills
first and fewer contracts and accounts, the three nodes went from 168, 170 and 167 MB to 167, 172 and 169.

`MonthIT` later failed once on a busy machine, with 4.55 MB against its limit of 4 MiB. In twelve more runs a node grew by 1.2 to 3.8 MB. Heap dumps of the largest put 1.2 MB in the workers' `FillLog`s,
0.6 in `Shelves.spare`, 0.5 in a `RowRing` that a reader still held, 0.3 in the stream's history and 0.3 in the identity store's `Ceilings`. The first three grow with a worker's lag or its largest shelf, and not with the days.
The last two were not followed further. A warm-up over twenty accounts, to reach every worker, left 1.4 to 2.5 MB in five runs. A reviewer found that test slightly less strict, so it was not kept, and the failure can come again.

## When

My first idea was seven days after the settlement, by the journal's time, and only once no kept report named the contract. Both differ between shards. If
one shard has forgotten a name and another has not, the next definition under it is a new contract at one and a settled one at the other, whose fills turn
into cash. So the moment depends on the order of firm-wide inputs alone: it counts expiry dates. A plain count of settlements would forget
contracts on the day of a large expiry, while assignments still arrive.

## Who may still hold an old id

| Holder | Guard |
|---|---|
| A connection's dictionary | It is looked up again when the names' generation changes |
| Postings on their way to the journal | They carry that generation, and a row with an older id is refused |
| A kept report | It stores the generation beside the id. Pinning ids instead needed a set for each log, and a decode of every record at a restore |
| The leader's uncommitted epochs | An id rests for 50 epochs and one more expiry date |
| A node that is days behind, relaying ticks | Its messages carry its generation, and are dropped |
| The desk's backlog, across a snapshot that skips the forgetting | The desk notices that the name has changed, and drops the ticks |
| Recent fills, and a replay for a statement | They are zeroed, or skipped by generation. A statement from before is refused |

A fingerprint includes the id, so a repeat of a forgotten contract's fill is a `conflict`, with a doubt. Hashing names would make it a `duplicate`, at the cost of
one more read for every fill. It is rare, loud and changes nothing, so it stays.

Sending the first day's files again would have defined the contract anew, opened its positions and paid its expiry twice. So terms whose expiry date has been
forgotten are refused. A contract with no date has no such guard.

A closed source keeps its name, about 100 bytes. Without it a late repeat would be booked again.

## What is given back, and when

| What | When |
|---|---|
| An option or future | Once it is settled, and contracts of eight later expiry dates have been too |
| Its name, in a client and in that client's connections | At the client's next moment with no call in flight. A [feed's publisher](../docs/java-client.md#feeds) keeps its instruments until it is closed |
| A trade date's identities, and their files | When an eighth date arrives, and no kept snapshot names them |
| A source's numbers and amendments | When it is closed. Its name stays, so that a late repeat is refused |
| A feed | With its last instrument. One that no instrument names leaves `status` after ten silent minutes |
| A replay's temporary files | When it ends |

Contracts with no `expiry`, or settled out of order, count as one date for each 16,384. A contract is kept while another instrument
names it as its underlying or class, and for good if it has had another name. An option that a split renamed
thus keeps about 3 KB of each node's heap. A forgotten contract's room goes to the next instrument that is defined.

A node's heap is level once its buffers have filled: the recent journal, the [fill index](../docs/storage.md#the-fill-index)'s newest million fingerprints,
the outcomes of the last 65,536 batches, and the stream's last 262,144 changes. It still grows with the book: a position that is traded flat keeps about 35 bytes
until its instrument is forgotten.

## Contracts with other names

These are still kept for good. With 4,000 calls a day that a split renamed before they were settled, a follower's live heap went from 248 MiB on day 15 to 368 on
day 25. Without the splits it went from 79 to 86. That is one run of each.

Each further name has an id of its own, and a symbol that a split frees needs an id that is undefined. Forgetting only makes stubs, which count as defined. So those ids could be
dropped but not used again, and the arrays that are indexed by id would still grow. Ending that needs the books and the price desk to undefine an id, and the desk to drop aliases
that a snapshot skipped. A slip there would price one contract by another's ticks, so it was not built.
