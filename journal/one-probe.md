# One probe for an execution

## The problem

Release 0.5.0 looked each new execution up under every other source of its account, to find a trade that two sources report. With 18 sources that was
most of the `ledger` thread's time, and a shard took about a quarter of the peak. Nobody had timed the change, and no test counted its work.
To bound the cost it compared only an account's first 64 sources. Separately, the store's hash had no key, so a sender could make ids collide.

## The options

| Question | Option | Verdict |
|---|---|---|
| Finding other sources | A second record with no source in its key | It doubles the store |
| | Batch the probes for all sources | The cost still grows with their number |
| | Leave the source out of the hash | Chosen. Ten low bits still come from the source, so a look-up of one key seldom reads another source's record |
| One ExecID under very many sources | Spill to a second key, or search the blocks by halves | Either makes look-ups quick, but each such trade must still be compared with all the others |
| | Refuse the 257th source, and flag its account | Chosen. Ids that the ledger makes up from an order's id are never compared, so they are hashed with their source and have no limit |
| The hash's secret | Journal one for the shard | It could not be used before version 6 was active, so the index would be remade twice, the second time under a running ledger. The state hash would depend on a random number |
| | One for each node, in the header of each run | Chosen |

The secret had been thought to need replicating, because folders share index files. But peers and archives copy only segments, whose bytes have not changed, so
0.5.0 nodes and new ones still refill each other. Backups and forks copy runs too, and a run carries its secret: a node, or a replay, takes the secret of the
largest run that it finds. A run with another secret or of the old format is deleted and made again from the segments, which is how a lost run was always treated.
That is the whole migration. 0.5.0 treats a new run as damaged in the same way, by its format number.

Version 5's verdicts are unchanged: the same probe finds the other sources, and those past the 64th are then left out. Version 6 also drops the guess that
equal trades are different if their times are a minute apart.

## What it gained

`LedgerThreadSpeed -Dworkers=2 -Dseconds=4 -Dfolder=DIR -Dversion=V5`, at a node's pace, on four cores of a shared AMD EPYC virtual machine. These are single runs.

| The `ledger` thread, for a fill | 0.5.0 | One probe, with the keyed hash |
|---|---|---|
| `-Dids=text`, 18 sources | 4,224 ns, 695 bytes | 616 ns, 13 bytes |
| `-Dids=orders`, one source, as by FIX | 2,096 ns, 463 bytes | 1,931 ns, 453 bytes |

Both builds printed the same state hashes. The keyed hash, with the parsing of each key, has a cost of its own: in `StoreBench`, with 20 million random ids,
an id went from 157 to 234 ns.

A prototype kept fills' traces in columns until they were asked for, which took `orders` from 1,600 to 990 ns. It was not adopted, because traces serve only the
matching of spreads, which version 6 does without.

`OtherSourcesTest` counts the probes for 100,000 executions from 1, 20 and 200 sources, and requires one for each.

## Why the benchmark seemed to lose its connections

At scale 1 a run with text ids was stopped after 800 s, and its last words were that the final check's query had lost its connection. I first suspected the
node's heap or the client's limit on silence. It was the stop itself: the signal's shutdown hook kills the nodes, and the query that was under way then fails.
Sending 0.5.0's benchmark a SIGTERM during its check gave just that message. The run was only slow: its backlog drained at a quarter of the rate, and the check replays it all
with the same probes. The benchmark now says that it was stopped.

With `bench --scale 0.1 --fills 400k --ticks 10k --reads 1k --ids text --warm-up 5 --seconds 20`, and all three nodes on those four cores, the 9.6 million fills
took 246 s under 0.5.0, with a build running beside it for part of that time, and 80 s now. The check then took 27 s, and found nothing wrong.

## What is left

- An account with several sources can't use the ceilings, so its ids need the filters in memory even if they count upwards. A whole day of them was not tried.
- An ExecID that other sources really have, for the same account and side, costs a read of each such record. A sender with 256 sources can make each of its rows cost that many reads.
- The tables of numbered fills have their own hashes, which still have no key.

## The rate at scale 1, and a wrong guess about the admission window

The first run of `bench --scale 1 --ids text` took only 277,000 executions a second, on a disturbed host. The admission window counts bytes, and an execution has about
three times a numbered fill's, so we took the window for the limit. [A patch](prototypes/window-for-executions.patch) charges each execution as a numbered fill.
It was timed alternately with its parent, 4ff66edd, on an undisturbed 32-core machine, with seeds 5200 to 5202. No answer was wrong.

| | Executions a second | Fill p99, ms | Tick p99, ms | Stale answers, % |
|---|---|---|---|---|
| Without it | 400,223; 399,725; 399,881 | 123; 90; 143 | 162; 130; 174 | 0; 0.12; 0.40 |
| With it | 399,983; 400,666; 399,978 | 115; 106; 528 | 157; 181; 315 | 0.32; 0.08; 3.56 |

The host had been the limit. The patch gained nothing and its worst run was far worse, so it was not kept.

## A second reading

A second reader, a model, read this change and those to tokens, the Java stream and the console, and found no lost input or wrong figure.
The changed tests are as strict as before. `BookerTest` now expects a flag at all seven times, `CraftedKeysTest` counts groups in place of timing them, and `UpgradeIT` expects the old token's refusal and
logs on with a new one. The benchmark `LedgerThreadSpeed` no longer lets two sources share an ExecID, so it does not time that case.
