# Booking fills in staged passes

## The problem

A fill and its answer took a worker 1,700 to 2,100 ns in a burst, nearly all of it waits for memory, one after another. Leaving parts out showed where:

| Left out | Saves, ns, in three runs |
|---|---|
| Lots and holders | 139; 100; 174 |
| Doubts and feeds | 52; 22; 44 |
| Stressed nets | 469; 476; 511 |
| Pairing again | 310; 273; 331 |
| The answer | 159; 157; 171 |
| Reading ahead | -862; -863; -889 |

## The limit

These are estimates from the lines of memory that each kind of fill must touch. The benchmark's mix comes to about 310 ns with its answer. Timings are of one run, without answers.

| Kind | Share, % | Lines | Limit | Before | After |
|---|---|---|---|---|---|
| Stock alone | 38 | 5 | 150 | 811 | 234 |
| Stock in a class's net | 11 | 10 | 250 | 1,334 | 470 |
| Option in a class | 16 | 13 | 300 | 1,904 | 722 |
| Group or futures scan | 7 | 15 | 350 | 1,851 | 764 |
| Paired again | 11 | 12 | 550 | 3,657 | 1,491 |
| Opens or closes, alone | 7 | 8 | 250 | 1,669 | 1,007 |
| The same, stressed | 6 | 16 | 450 | 3,020 | 2,108 |
| The same, paired | 3 | 15 | 700 | 4,370 | 2,492 |

An overlapped miss took 7 to 12 ns with one instruction waiting for it, and 19 to 34 with six. So a loop that reads ahead must do nothing else.

## Each change, against the one before

`EngineBench -Dworkers=7 -Dburst=8`, with the builds in turn on a busy machine. Their hashes agreed.

| Change | Saves, ns |
|---|---|
| Log lots, holders and dollars, and fold them in when idle | 205; 165; 184, all paid later |
| A flat row for each account's answer | 35; 90; 46 |
| Staged passes for fills that only resize a position | 549; 492; 628 |
| [Pairing without objects](pairing.md#cost) | 86; 119; 72 |
| Flat contracts | 48; 35; 72 |
| Shorter loops for reading ahead | 50; 95; 75 |
| Sorting a burst by instrument | 85; 111; 85. It needs 1,024 fills at once |
| A list's figures at the head of its array | 28; 22; 45 |
| Keeping a read by a comparison, and not by a sum | 65; 84; 55 |
| Valuing a batch in one call | -3; 17; 6 |
| Opens and closes without their terms | 33; 49; 35 |

## What failed

Other batch sizes, more inlining and interleaving repeated instruments gained nothing. Half-full tables saved 40 ns for 185 MiB. Staging over the old objects was expected to give four times, and
sorting to halve an instrument's misses. Neither did.

## What is left

In a profile of the steady peak, opens and closes are 38% of the cost, for a sixth of the fills. The legs of resized positions are 31%, folding the log 25%, and the resizing itself 6%.
Treating a close as a resize to zero, with empty records dropped when idle, might save 150 ns. One array for all classes' nets might save 45. Neither has been tried.
