# Recorded histories of version 7

A tester (a model) ran commit `b775914d` as real processes under faults, on five cores of a busy machine. Every run is here, in order, and no seed was run twice.
R1 is a copy of [the recorder](../faults/record/README.md), with power cuts that drop unsynced writes. R2 uses the Python client, SPAN files, scoped tokens and venues that lose fills.
R3 has faulty feeds, corporate actions and odd inputs. The flood outruns the leader's log, and checks totals, repeats and conflicts. The recorder now has R1 to R3 as its loads `ledgers`, `margins` and `feeds`. The flood is not in the repository.

| Seed | Recorder and voters | Faults | Reads | Verdict |
|---|---|---|---|---|
| 720001 | R2, 3 | 5: power cuts at a chosen call and after a kill; hung reads with a site dark | 16,286 | Held |
| 730001 | R3, 3 | 4: a kill, flapping links, a cut, overlapping faults | 8,414 | Held |
| 710001 | R1, 9 | 3: the same two power cuts; lossy links | 8,145 | **Failed** (1) |
| 740001 | Flood, 9 | 3: a lone node is lost; a lagging witness; full witnesses | | Held for 3.6 million fills (2) |
| 720002 | R2, 3 | 6: one clock stepped by 0.4 s to 25 hours; a lossy detour | 23,594 | **Failed** (3) |
| 720003 | R2, 9 | 6: damage to a running node's journal; hung disks and pauses with a site dark | 34,739 | Held |
| 740002 | Flood, 9 | 4: as in 740001 | | Held for 2.7 million fills |
| 710002 | R1, 3 | 9: full disks, a rotten snapshot, a damaged journal, old disks, and cut, one-way and lossy links | 15,138 | Held |
| 720004 | R2, 3, mixed with `2925636e` | 5: power cuts, a lost disk and failed writes, also in a pair | 28,804 | Held |
| 740003 | Flood, 9 | 2: a lone node's reads hang, and it is lost | | No verdict (4) |
| 730002 | R3, 3 | 2: a power cut; a recovery of shard 1 while symbols change | 15,002 | **Failed** (5) |
| 740004 | Flood, 9 | 4: a lone node is lost; three series of stops, pauses, and full and lost disks | | Held for 3.7 million fills |
| 710003 | R1, 9 | 4: full disks, a rotten snapshot, old disks, a lone node | 13,637 | **Failed** (6) |
| 720005 | R2, 9 | 4: a replaced machine wakes; a site's clocks are stepped | 27,216 | Held |

No run lost or doubled a saved fill, apart from what the recovery lost and was sent again. R3 once avoided dated repeats of undated rows whose time is earlier. It sent 6 here, and their checks passed.

## The cause of each failure

1. The checker had the old rules. From version 7 a cash break [flags an unpaid dividend](money-reported-twice.md) of its currency. The tester allowed that flag for ever after any cash break.
   A reviewer narrowed this to a dividend whose first statement had a cash break, until a statement is past its pay date. The record passes that too.
2. The flood's executions lacked a side and were all refused, so only numbered fills were checked.
3. The checker was too strict. Tokens expired early or late at a node with a stepped clock, as [the manual](../docs/operations.md#expiry) says.
4. The harness waited with no limit for a node to stop on SIGTERM while its reads hung. `StageThread.close` waits for the read, and had done so for over six minutes. The other two nodes had made their files again from the witnesses.
5. One cause was the product's: 53 answers in shard 2 lacked actions that the recovered shard 1 had refused, 25 in all, most of them under symbols that it had lost. See the last bug below.
   The checker wrongly judged 17 answers that lacked an action which had not come yet, or had been lost. It also forbade a 404 for a new account under `stale=ok`, which only a node that is out of touch promises to avoid. No fault had begun then.
6. Not traced. A statement got no reply for about 50 s, so the run ended before its final exports. One node refused further statements for at least 30 s, as it was working on four, and the other two for about 10 s.
   The cores were only 6% idle, so it may have been starvation, but a stuck replay is not ruled out. No other check failed.
   A second look favours a stuck replay: in the last 73 s that node answered no stress or question about the past, while it gave exports within a second and its peers answered both. A wait that ends a run now dumps the nodes' stacks.

## Later runs

A second tester (a model) ran the project's recorder on commit `1528db0c`, with the fix for [a node that a recovery has given up](bugs/given-up-node-elects-a-lagging-one.md).
It had six cores, which also ran unit tests, and were 2% to 6% idle. Every run had three voters for each shard.

| Seed | Load and shards | Faults | Reads | Verdict |
|---|---|---|---|---|
| 810001 | `feeds`, 2 | A lost disk; a recovery of shard 2, which lost 43 inputs | 11,531 | **Failed** (7) |
| 810002 | `ledgers`, 2 | An upgrade from `2925636e` | | No verdict: stopped by hand after three steps, as each took 40 s |
| 810003 | `margins`, 1 to 2 | A kill; a reshard with overlapping faults | 12,076 | **Failed** (8) |
| 810004 | `ledgers`, 1 | An upgrade from `2925636e`, with one node back and forth | 9,604 | Held |
| 810005 | `feeds`, 1 to 2 | A lost disk; a reshard with overlapping faults | 7,524 | **Failed** (9) |
| 810006 | `margins`, 1 | A power cut of two sites; a failed sync | 8,561 | **Failed** (10) |

7. One cause was the product's: [`recompute` had a flag that the live answers lacked](bugs/replay-finds-holders-of-a-settled-option.md), in 3 of 712 accounts.
   The other was a story's, whose options all had the same terms and so rightly flagged each other.
8. The checker was too strict. A Python subscriber's event carried the answer of a read that had overtaken it, as [the manual](../docs/python-client.md#the-stream) says. The subscribers that are compared now make no reads.
9. Not traced. The new shard's node at site c had caught up, but its answers were not fresh within 90 s, so the run ended before its final exports. That site's links kept timing out, which suggests starvation. No other check failed.
10. Not traced. One of 43 fresh answers with a price by hand was asked for 172 ms after its `good_until`, where the checker allows 20 ms. The answer's own time was 26 ms before that.

## Bugs of the first runs

Each came at least twice on real processes, and not with its trigger left out. The first four were found by reading the code.

- With nine voters paired, two witnesses stood still while the other site lost its disks. The shard stopped, `status` did not say why, and their node refused `attest`.
- A survivor that had restarted stood still after its partner was stopped with SIGTERM. It then took the third site's sound disk for a lost one.
- The promises said that the wait after a standstill ends when all three can talk. Only `attest` ended it.
- A lone node that had restarted believed only the first witness's clock. One that was 5 s slow kept every answer stale, even once it was corrected.
- A recovered shard 1 refuses a dividend under a symbol that it has lost. Holders in other shards are not flagged until the change of symbol is sent again (`LostSymbolTest`).

In memory, 2,289 random series of crashes, pauses, stops and cuts in a pair, with no disk lost, all healed by themselves once every voter ran.
