# Loading CSV files

## Problem

A bad file must load nothing, yet the full book is 9 million positions, far more than one journal entry, and should load
in 30 s without being held in memory. Files come from spreadsheets, where `1.234` may be a thousand times `1.234`.

## Decision

**Read the file twice:** check all of it, then send it. Every input is safe to send again, so an interrupted load is
finished by loading again. A staged transaction in the ledger was turned down unbuilt: it needs a commit across shards and
replicated state for half-loaded files. The price is that conflicts with what the cluster already holds show only while
sending, after other rows have loaded.

**Repeated keys** cost 8 bytes a row: the keys' 64-bit hashes are sorted, and only if two match is the file read again to
compare those rows.

**Spelling belongs to the file, not the cell.** The first value that can be read in only one way settles the decimal mark
or the order of day and month, and the check starts again if earlier rows were read otherwise. With no such value the row
is bad, and the message names the option to give.

## Measurements

9,059,927 positions, three nodes and the loader on one shared machine with a load average of 15 to 35; single runs.

| Version | Check alone | Whole load | Loader's peak memory |
|---|---|---|---|
| One thread, G1 | 7.9 s | 18.8 s | 1.6 GB |
| Parsing a batch ahead on a second thread, G1 with a 128 MB young generation | 4.8 s | 13.2 s | 2.2 GB |
| The same, serial collector, 96 MB young | | 14.9 s | 1.6 GB |
| The same, 256 MB young with large survivor spaces, under a profiler (kept) | | 17.4 s | 0.7 GB |

The guess that a small young generation would save memory was wrong: the likely cause is that rows awaiting their
acknowledgements overflowed the survivor spaces and were promoted. What remains in the profile is mostly cache misses in
looking up names, once to check them and once to send them.

A class-data archive for short commands took `get` from 0.9 s to 0.7 s but added 1.2 s to its first run, so it was left out.

## What respelled files found

Five sample files were saved again in 56 to 75 ways each. Two variants were silently misread, both in `accounts`, whose only
required column is the name. A spreadsheet's `Total` row became an account holding everyone's cash; it is now refused when
its cash is the sum of the rows above. A Markdown fence became an empty account, and is refused too.
