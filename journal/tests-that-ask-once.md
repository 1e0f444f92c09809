# Tests that asked once

Two runs of CI in a row each failed one network test of `cli`. Each test made one call, after a wait for less than that call needed. A model read the module's network tests for that kind, other than `BenchTest`.

## The refused reshard

`WitnessesIT` recovered a cluster, waited for `up` to say "ready", and was told by `reshard` that every node must be serving. We had no logs of that run, so we polled the nodes' status for 6 s at that point, on six busy cores.
In four runs of six the shard held elections, which began 1.2 to 4.4 s into the poll, and some node did not serve for 0.5 to 0.9 s. No node restarted.

We suspected the recovery. The same poll before any node was killed saw no election in three runs, but those shards had already reached terms 7, 10 and 21 with no fault. So we take the cause to be nine young JVMs that starve each other, and did not prove it.

The refusal was right, and it changes nothing. "Ready" is true of one moment, so no longer wait before the call would do. `UpCluster.tryReshard` asks again after that one refusal.
It returns every other, so the test still fails if [a dismissed recovery is taken to be open](bugs/reshard-refused-after-a-recovery-has-ended.md). We did not make the command wait, since an operator can type it again too.

## What reading found

None of these was seen to fail.

| Tests | What they assumed | What they do now |
|---|---|---|
| `ForkFilesIT`, `DisasterIT`, `ReshardIT`, `UpgradeIT` | That one node's files have all that is saved, although two other disks are enough for an acknowledgement | Before a backup or a recomputation, they wait until its files show the shard's confirmed position |
| `DivergenceIT` | That the node which it stops has the deposits | It reads there first |
| All that run `up` | That a node which serves is verified | They wait for that too |
| All that run `up` twice | That the first has stopped writing to their common log | Each has its own log |
| `WitnessesIT` | That the attested node hears every witness that some node hears | It waits for that node's own report |
| `WitnessesIT`, `UpgradeIT`, `DropCopyIT`, `DarkDropCopyIT` | That no election or stall falls on one `status`, `/readyz`, `doubts` or read with an issued token | They ask again. A FIX session that makes a node unready, or an incomplete answer, still fails at once |
| `UpgradeIT` | That both shards follow the new rules once they serve | It waits for that before it compares replies |
| `OutagesIT` | That a node has opened its HTTP port once the shard has saved a row | It waits for `/readyz` |
| `DropCopyIT` | That a port which the system gave it stays free | It takes a reserved block |
| `ArchiveIT`, `TextIdentitiesIT` | That a new shard saves its first row within 10 s | That call has a minute |

## What pauses found

We ran tests while pausing all their processes for about 0.4 s or 0.9 s, every 0.3 to 2.5 s. One failed: `UpgradeIT` gave the 18 voters of its last release 60 s to start.
Their logs showed nodes that first listened after 20 to 29 s, and began to serve as the time ran out. A cluster now has 10 s for each voter, and at least the 60 s that it had.

## What is left

`DayIT` and `DarkDropCopyIT` require that a live FIX session raises no flag, which a stall of over a second can break. Commands still give up after 10 s. Asking again there would hide a false flag or an outage.

## Review

A reviewer (a model) that wrote none of these changes read them against the promises. It planted no bug, and changed no test.

| Change | Verdict |
|---|---|
| `tryReshard` and `reshard` | As strict. Only one refusal is passed over, and it changes nothing. `TwoReshardsIT` is stricter |
| `awaitFiles` and `backup`, and the read in `DivergenceIT` | As strict. No promise puts a saved input on one particular disk, and the files must still give the same figures |
| `awaitUp` waits for verified votes | As strict. `/readyz` waits for that too, and a node that is never verified now fails the test |
| `UpgradeIT` | As strict. The tokens must get the same statuses, and both shards must now take the new rules |
| `WitnessesIT`, `OutagesIT` and `DropCopyIT` | As strict. A 503 that names a FIX session fails at once |
| Longer limits for a start and a first call | No promise states those times |
| `DarkDropCopyIT` | As strict about `incomplete`. It no longer notices a needless `stale` mark that passes within a minute. That can't be told from a stall, so it stays |
| `DarkDropCopyIT` later passed over a `PARTIAL` list too | As strict. Such a list says that it is not whole. An incomplete doubt in one still fails at once, and a whole list must still be empty |

## A full run on an overloaded machine

With these changes, the whole suite ran beside other clusters and builds, at a load average of up to 305 on 32 cores. Two tests failed.

- `DarkDropCopyIT` waited for a list of doubts with nothing stale, and got one that was marked partial, as a shard was out of touch for a moment. It now waits for a whole list too.
- `DayIT` saw `rejected_report` on one account just after its four FIX sessions had first logged on. That was not traced, as the failure did not show the gap's name, which it now does.
  It fits the known false flag of a shard that stalls at a first Logon. The test is as strict as it was, so such a stall can still fail it.
