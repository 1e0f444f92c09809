# Refusing inputs before the heap or the disk is gone

## The problem

Every replica applies the same inputs, so whatever exhausts one exhausts all three, and again at each start. Three million fills
numbered by their times filled heaps of 384 MiB. A limit of 4,194,304 balances was an exception inside the engine. Nothing looked at the disk.

## How to know that the heap is full

| Option | Result |
|---|---|
| Count each kind of state, and multiply by its cost | Not built. It is deterministic and easy to document, but it misses whatever nobody listed, and the state gains a section most weeks. A fill in suspense for an unknown account with a long name turned out to cost 2 KB in all, where I would have counted 600 bytes |
| The size of the last snapshot | Not built. A sparse number takes about ten times more heap than snapshot, and other state about the same. It also comes only every 128 MiB |
| A full collection when the heap looks full | Not built. All three replicas would pause together, for seconds on a large heap |
| The old generation's use, checked by a concurrent collection | Chosen |

The old generation's use bounds the live heap from above, and costs nothing to read. Past the reserve, `JvmHeap` asks for a concurrent
marking and then allocates until G1 has run the young collections that clear what it found. Without that an idle, refusing node would never collect,
and so never find that it has room again. The price is that a refusal is not a function of the journal. It need not be: it happens before the journal.

Counts of names have stated limits too, but they only keep ids far inside their types. Batches that are on their way together can pass one by a little, since whatever is in a journal always applies. The limit on balances was removed instead of enforced,
since the gate can't know which fill opens one.

## Whose shortage counts

Each heap holds the same state, so one that is full refuses for the shard; otherwise accepted inputs would stop the smallest node. Disks fill for reasons
of their own, and one site's log files must not stop a firm's fills, so the shard goes on while two disks have room. The lone node can then still stop
at a failed write, as at any other fault of its disk.

Prices must pass, and they fill the journal for ever. With light traffic a sync takes 4 KiB while an entry counts 1 KiB, so two snapshots' worth of
journal can be a gigabyte. Hence a short disk takes extra snapshots every 32 MiB, which lets the reserve be 192 MiB. On disks of 600 MiB the shard refused
executions at 307 MiB free, journaled prices for 150 s more with never less than 269, and restarted.

## What failed first

These come from filling heaps of 384 MiB in five ways: sparse numbers, suspense, accounts, books and instruments.

- **A gate at the door was not enough.** A client may have 262,144 inputs in flight, and all had passed it. At 2 KB each they were more than the heap.
  A shortage now also withdraws whatever waits for the journal.
- **Inputs went on during the measurement.** At 250 MB/s they took a third of the reserve. A small heap now holds them at once. A large one does not,
  as its measurement takes seconds and mostly finds garbage.
- **Light queries were not light.** With every account flagged, a list of one shortfall kept an object for each. A page of 100,000 inputs in
  suspense also stopped a node. Every long result is now weighed before it is encoded.
- **A follower that was sent a snapshot** would have held two ledgers at once. That one was found by reading.
- **Splits were thought to add little.** Each keeps what every holder had before it, for late fills. That was a tree node and a `BigDecimal` for each lot, and a
  boxed holder. In full heaps of 512 MiB, with 165,000 lots to a split, the 15th split stopped a node, and the shard did not start again. A lot's records are now packed into one array, about 6 bytes each.
  That only moves the end, so splits and adjustments are refused once two thirds of the reserve have gone. The same shard then took 61 splits, with waits of 8 to 29 s from the 40th on,
  refused the next, and went on answering. Each was run once, on a busy machine.

## Queries and subscribers

Twenty details of the largest account held the shortfall list up for 12 s, because they shared its thread. More threads would have multiplied the
memory, and each call also copies the market on the ledger's thread. So heavy queries take turns before they touch the ledger, by account.

A replay used to be refused by its number of instruments, which was wrong both ways: it ignored identities and suspense, and refused a month's expired options
that fitted. It now looks at the heap as it goes.

256 subscribers who joined while 40,000 accounts were short exhausted 3 GiB. The steps, each measured once on a busy machine:

| Change | Node | Elections in 15 s |
|---|---|---|
| None | Out of memory | 8 |
| One copy of each event is kept, within a budget, and written in pieces | Up | 12 |
| The other copies are never decoded | Up | 0 |

I had expected the first change to be enough. The copies were garbage at once, but each was 10 MB that a young collection had to move first. A single
upstream subscription for the gateway would also save the node's encoding, but it needs its own history for cursors, and was not built.

## The bounds on queries and readers

A node runs one heavy query that reads only memory and one
that may read its files, on threads of their own, while up to 64 of each wait. Accounts are served round robin, so a queue for one delays another
by a single call. Reads, lists and fills never wait behind them.

A query fails alone, with `UNAVAILABLE` or 503, if its answer would take more than half of the heap's reserve. A replay stops if it
reaches the reserve of the heap or the disk. The Java client does not try such a query at another node, nor a heavy one that was running when its
node failed.

Messages that wait for slow readers share a sixteenth of the heap at each port. When that is full, whoever has kept one waiting longest, and for over a second, is
disconnected. A subscriber resumes from its cursor.
