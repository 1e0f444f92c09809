# The ledger's apply thread at 3 million fills a second

## The problem

One thread decodes every fill, checks its identity, keeps it for late splits and hands it to a partition. At 3 million
fills a second it has 330 ns for each, beside the marks and a snapshot every 3 s. Profiles at peak blamed
`SequenceSet.block`, a `TreeMap` and the hash map of fingerprint pages. `LedgerBench` could not confirm that, as it has
one source and no repeats.

`FrontSpeed`, which [small-core.md](small-core.md) has since replaced, gave the apply thread alone the benchmark's own fills and epochs. With `10` it is one shard of ten on the wide
book, and sees one number in ten. "Cold" walks 64 MB after every 3,000 fills or marks. It prints a checksum of each
snapshot's bytes, which was the same before and after. Figures are ns, from two alternating runs on a shared machine.

| | A fill, before | After | A mark, before | After |
|---|---|---|---|---|
| `FrontSpeed 1 3000000` | 66-72 | 62-64 | 30-32 | 29-31 |
| The same, cold | 120-128 | 88-94 | 44-46 | 45-47 |
| `FrontSpeed 10 4000000` | 182-232 | 123-126 | 44-51 | 40-49 |
| The same, cold | 342-384 | 173-183 | 73-89 | 44-48 |

So the apply thread was never near its limit on one shard. The slow case was many shards, where a page of fingerprints is opened
every six fills. A snapshot takes it 0.7 ms to freeze and 45 ms to write in slices (52 to 58 before), or 2 and 240 ms on
the wide book (3 and 320).

## A wrong guess

`SequenceSet.block` stayed at 23 to 37% of the profile after I had made it trivial, and moved between its callers. With
inlining turned off for that class it was 1.5%, and the profile was flat. Samples in a large inlined method had been
given to one small method in it. `Adjustments.of`, which the benchmark's fills never call, was the same mistake. The tree stays.

## What it left for the collector

This mattered more than the time. By count:

| Source | Objects that outlived a collection |
|---|---|
| Fingerprints | A page, a key and a map entry for each 64 numbers: 16 MB/s at 3 million fills a second |
| Recent fills | 25 MB after each snapshot, as every page that it had shared was replaced |
| Latest ticks, and times of forgotten fills | 1.5 MB after each snapshot, or 30 MB on the wide book |

All now lie in `Pages` (commit f566665). A snapshot borrows them, a page that is written meanwhile is copied to a spare,
and the borrowed pages become the spares once their section is written. At worst each table is held twice, for good.

Two other ways were rejected by estimate. Copying each table into a second buffer would stop the apply thread for 35 to 65 MB at
every snapshot. Writing the sections on the `snapshots` thread would save the apply thread under 2%, and every section would
have to be safe to read from another thread.

A definition also kept the instrument as the user gave it, beside its resolved terms. It is now rebuilt when asked for,
which took the wide book's definitions from 125 MB to 48. Its names take about 130 MB more. An open-addressed table would
save a third of that, and was not built: unlike a `ConcurrentHashMap`, it degrades on names whose hashes collide.
