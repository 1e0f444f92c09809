# Executions in columns, and rows read from bytes

## The problem

A venue's fills have text ids, and the peak is 400,000 a second. In release 0.3.0 a shard took 84,000 to 162,000 of them. An execution
was a record in Smile, about 80 bytes, which the client encoded, the session decoded and encoded again, and each ledger decoded.
The `ledger` thread spent 6.5 µs on one: a quarter in looking names up again and again, a fifth in Smile, and a sixth in waiting for
its hash table. A posted row was first made into a map, for 3 to 5 µs.

Figures are from virtual machines whose hosts were busy. They lost from none to 30% of their time, and equal runs differed by half.
So CPU times mean something, and the waits mean little.

## The roofline

| Step | What the job needs | Floor, ns | Now, ns |
|---|---|---|---|
| The ledger | A numbered fill's 350 at a node's pace. Then a key of 25 bytes to hash, one miss to find it absent, and 45 bytes to append | about 500 | 660-710 |
| The same, with an order | Two more keys, of which one is kept | about 800 | 1,270-1,340 |
| The session | To unpack 8 columns and an id, change 4 of them, and pack them | about 50 | 125, and the names |
| A posted execution; a tick | To look once at 207 bytes; at 79 | about 200; 80 | 410-670; 130-230 |
| The journal | A fill's 9.1 bytes, a side, and the part of the id that is new | about 9.5 bytes | 10.5 bytes |

The floors are estimates. `LedgerThreadSpeed` with `-Dids=text` or `orders` gave the first two rows, on three seeds, and `RowSpeed` the fourth.

## Executions are postings

They are a third type of `Postings`, so the dictionary, the translation of names, the limits and the trading core serve them as they are. Only the
identity differs. A source's first ExecID in a batch goes whole. Each later one keeps the head and the tail that it shares with the one before.

| Bytes an execution, two sources | Records | Columns, 128 rows | Columns, 8 rows | Encode; decode, ns |
|---|---|---|---|---|
| A numbered fill, to compare | | 9.1 | 14.0 | 27; 17 |
| A counter of 20 characters | 79 | 10.5 | 21.9 | 72; 55. As records 820; 1,040 |
| A counter between a fixed head and tail | 81 | 10.7 | 22.3 | 72; 54 |
| A counter, and an order's id | 80, and a second record | 11.7 | 29.3 | 106; 90 |
| A UUID | 105 | 36.9 | 45.5 | 130; 145 |

At the peak the far link carried 6.3 MB/s, against 5.5 with numbered fills. A UUID takes 27 bytes where 16 would do, as its letters are packed in 6 bits.
An alphabet for each batch would save 4 or 5 of them, and was not built.

The session still unpacks and packs the columns, since it must change the names. It could copy the rest, but then the ids could not be coded by their source,
whose number it changes. That would cost a column more, to save about 50 ns.

Two things that records had were easy to lose. They carry the time at which a node took them, and an execution can release a bust that is dated
by it, so the columns carry it too. And a node refuses a batch whole for a trade date in the future, while columns gather many callers' rows. So a row that is dated after
today starts a batch that no other caller joins.

## Two cases, and the old rules for the rest

`ExecutionRows` knows a first sight and an exact repeat. Any other row is made into an `Execution`, and meets the rules that a record meets, so conflicts,
suspense and amendments are written once. A test sends random stories both ways, and compares outcomes, reasons and the state's hash.

A bust or a doubt can wait for an ExecID for hours. To leave the short path while anything waits would let one bad report slow the whole shard, so the
hashes of awaited ExecIDs are counted. A batch of old executions that are all repeats stays out of the journal, as numbered ones do.

| On three sites, offered the peak | Cores of the `ledger` thread, with its epochs | Executions a second |
|---|---|---|
| Columns, each row then made into an object, and the old store | 0.63-0.81 | about 100,000 |
| The trading core, batched probes, and the new store | 0.33-0.43 | 400,000 |
| Numbered fills | 0.17-0.31 | 400,000 |

I had expected the columns alone to halve the ledger's cost, and they took off a fifth at most. Turning ids back into names, to look them up again, cost what Smile had.
The short path and the new store came together, and were not measured apart.

## An order's fill is one row

The FIX gateway asked the shard about each batch's orders, waited, and then sent an alias for each order's first fill. An `OrderFill` carries its order, and the
ledger does both steps. If the order is booked from summaries it changes nothing and says so, and the gateway takes its slow path. The check is now in journal
order, so the other site's copy can't come between the question and the fill. It costs the ledger 0.6 µs when every fill is an order of its own.

## Posted rows

| ns a row, seven runs | Fill | Execution | Tick |
|---|---|---|---|
| Jackson, a map for each row, and the general rules | 2,020-2,540 | 2,320-3,840 | 680-1,110 |
| Jackson's tokens alone, with nothing made of them | 530-890 | 650-1,010 | 270-370 |
| `PlainRows`, into columns | 360-550 | 410-670 | 130-230 |

The library's tokens alone cost more than the whole job should, so the usual form of these three bodies has a reader of its own. It words no error. At anything
unusual it gives up, and the general reader starts again, so a bad body is read twice and gets the same message as before. Dates, sides and times go through the
general parsers, once for each distinct value or second. A test damages 120,000 bodies, and requires that whatever the quick reader takes, the general one reads alike.

The first version made a `String` of each name. In a real node, half of the gateway's client threads' samples then went in comparing them with the dictionary's: four misses
to memory a name, even when read ahead. Names now stay bytes, and are found in a table whose slot holds the whole name. That halved those threads' samples in Java (312 to 147), but
their CPU fell only from 0.24-0.33 cores to 0.20-0.25. I take the rest to be TLS and the kernel, on the way to the node's own port.

Workers that parsed bodies waited for a core two or three times as long as they ran. A body of up to 256 KiB is now read on its connection's thread, which also
writes the reply. It is copied once, and let go before the call waits. These three changes were not measured apart.

## The whole peak

Three sites, 8 cores a node, 25 to 30 s after 20 s of warm-up, one run a row. The benchmark marked every run as disturbed. Rows of one seed ran on the same machines.

| Seed | Fills | Thousands a second | Fill to answer at the leader's site, p50 and p99, ms | At the worst site, p99 | Most time lost by a node | Wrong |
|---|---|---|---|---|---|---|
| 3101 | Numbered | 400 | 32; 623 | 1,573 | 5% | 0 |
| | Text | 400 | 38; 179 | 492 | 7% | The check was cut off |
| | HTTP, with names as strings | 334 | 66; 541 | 20,185 | 10% | The same |
| 3102 | Numbered | 399 | 22; 216 | 216 | 11% | 0 |
| | Text | 400 | 35; 319 | 918 | 13% | The check was cut off |
| | HTTP | 411, catching up | 81; 1,020 | 5,210 | 7% | The same |
| | HTTP, 64 connections a site | 250 | 83; 1,229 | 64,225 | 30% | No check: see below |
| 3103 | Numbered | 398 | 21; 105 | 684 | 15% | 0 |
| | Text | 265 | 14,418; 22,151 | 22,151 | 32%, the leader | 0 |
| | HTTP | 321 | 11,207; 25,166 | 25,166 | 7% | 0 |

Text ids carried the peak unless the leader lost a third of its time. They cost a node about half a core more than numbered fills: 0.17 in the ledger, and 0.17 in the thread that indexes the store's
files. The aim was waits within 1.5 times those of numbered fills. At the leader's site two runs were within it and one far outside, so it is not shown.

**HTTP missed it.** It adds about 0.8 cores, and a node then keeps 5 to 6 of its 8 busy. Each site took its 1.5 million ticks a second, but the site with half of the fills fell behind. In a node's first seconds under load, before
its code is compiled, fills wait over a second. They then count as a backlog, which gets only spare time, and 16 connections of 2,048 rows carried just 120,000 to 220,000 a second. I tried 64 connections in the benchmark. That
run was worse, on a worse host, so the benchmark is unchanged. Its check began while one site was still sending, and so found 271,290 answers that lacked fills.

## What is left

- A gateway sends all its callers' fills through one client, whose inputs keep their order. So one caller's old fills hold up another's live ones.
- A gateway reaches its own node through a socket and TLS.
- A first sight that the trading core has not cleared, such as one from before a dividend, still takes about 5 µs.
