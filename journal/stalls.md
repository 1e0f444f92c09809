# Stalls

## The problem

At scale 1 on 8-core virtual machines, most seconds had a fill-to-answer p99 near 20 ms. But now and then all three
nodes stopped acknowledging at once, for 200 to 900 ms. It recurred with each snapshot, and book tasks then took up to
145 ms. Local reads also waited behind each epoch's revaluation.

## How it was measured

A temporary wrapper around every stage task logged those that took over 2 ms of thread CPU time, with a stack sampled
after 8 ms. It ran under `bench --scale 1` on a shared 32-core AMD EPYC machine at load averages of 50 to 170, where
wall times mean little. What remains of it is the `longest_STAGE_task_us` gauges in `status`.

## Snapshots

A snapshot was written in slices of 100 us, but an account also had to be written before its next fill. Fills favour
large accounts, so the first fills after a snapshot began had most of the book encoded out of turn, on their own threads.

| Option | Verdict |
|---|---|
| Pace the slices | Not built. The slices were never the cost: the fills set the pace |
| Take snapshots less often | Not built. The stall stays as long, and restarts and the log in memory grow |
| Share the pages of lots, and copy one before it changes | Chosen |

Freezing an account copies its cash and its array of page references. The `snapshots` thread encodes it and then thaws
it, so pages are copied only during that short wait. Accounts are encoded from the start, although the file needs them
last: frozen while the other sections were written, the busy accounts would have had most of their pages copied.

After the change, in one node's log of a run with two snapshots, no book task near either one took over 4 ms of CPU. The
encoding shows on the `snapshots` thread, in tasks of up to 31 ms. I first suspected the disk as well, but snapshot files
were already synced every 512 KiB.

## A partition's queue

Once a sweep ended, a partition ran every step that had waited, in one task. Under overload those tasks took 20 to 100 ms
of CPU, and reads waited behind them. Now each step is a task. A read is answered at once if its token allows the tag
that the book is at, and otherwise as soon as the step that it needs has run. My first version queued such a read behind
all waiting steps, later epochs included, and an existing test caught that.

## Reads during an epoch

[Revaluation](revaluation.md) applies an epoch in one burst of several milliseconds, and a fill after the epoch needs all
of it. A read whose token is from before the epoch needs none. So the partition copies its totals (16 bytes an account,
into a buffer that it keeps), applies 192 marks at a time, and answers such reads from the copy between slices. The marks
themselves change at the end. The copy was 0.3% of the book threads' samples. At scale 0.25 with one partition, the
median read took 1.5 ms. I did not measure the same run without it.

An epoch is still applied whole if some account has never been valued, or if it also releases inputs from suspense.

## Collections

The shortfall history kept 262,144 crossings as four objects each, and a young collection had to copy all the new ones.
They are now two arrays an epoch. I did not measure the effect on pauses.

## Rejoining

A replica that has restored a snapshot needs 1 to 2 s to value every account once, and takes no clients meanwhile. Two
things made that worse. It could be handed leadership as soon as its log had caught up, and then its first sweep stopped
epochs at every site: now only a serving replica is handed it. And it valued every epoch of the backlog that built up,
unless that passed 10,000 entries: now it skips them past 1,000. Both were found by reading, not by measuring.

## Fills

A fill's time is spread over about ten misses to memory, none over 10% of it. Two more of them now overlap: the searches
for the pages of 64 fills advance a step at a time together, and the list that a new position joins is read ahead.
Milliseconds for the slowest partition's fills in each 20 ms, from `RevaluationBench` with `-Dfills=1500000 -DepochMs=20`
under G1, the variants running side by side:

| | Runs |
|---|---|
| Before | 14.8, 15.6, 15.1, 15.7, 14.0 |
| Page searches together | 13.5, 13.9, 14.1, 14.5, 15.3 |
| And lists read ahead | not run, not run, 12.9, 14.8, 13.7 |

That is about 8%, and barely above the noise. Three million fills a second would need a different layout, not more of this.

## Left as they are

- The first valuation of the largest account is one task, of 177 ms when cold. It recurs if the account's method changes.
- Cold code: the first list of shortfalls took 15 to 33 ms on each book thread, and the first snapshot 12 ms on the apply thread.
- G1's mixed collections after a bulk load took 34 to 63 ms each on the shared machine.
- A follower's `prices` thread merges its unconfirmed marks in tasks of 4 to 8 ms when the leader's epochs are late.

## What a snapshot still costs

At the peak a snapshot is 102 MB, comes every 22 s and takes 2 to 5 s. It costs about one core for a second: 0.6 to 0.8 s to encode lots, 0.2 in the
workers to freeze and value accounts, and 0.2 in the ledger's thread. Freezing that thread's sections takes about 2 ms at once.

Waits are each second's p99 from fill to answer in ms, as the median over seconds, on three sites of 8-core virtual machines. The first three kinds of snapshot took
turns within one run, three or four of each.

| Seconds with | A | B | C |
|---|---|---|---|
| A snapshot | 61 | 71 | 128 |
| One encoded at the lowest priority | 59 | 72 | 116 |
| That, and never written to disk | 59 | 83 | 128 |
| No snapshot | 51 | 52 | 115 |

I expected the encoding to take workers' cores, or the file's syncs to delay the journal's. Neither shows. What is left is the work in the workers and the ledger's
thread, which I did not measure apart. So fills still notice a snapshot, by 10 to 20 ms.

| Option | Result |
|---|---|
| Write only what changed | Not built. Between two snapshots 92% of accounts changed, with 98.5% of the accounts' bytes and 84% of the file. A list of the lots that changed is the journal |
| Replicas take turns | Not built. A site's answers wait for its own node, and the shared part, the disks, costs nothing. Hashes would need a snapshot's work at a common entry all the same |
| Every 64 MiB | Snapshots touched 22 seconds of 52 at A, where they had touched 7. Starts in that run took 15 to 24 s, against 12 to 18, on slower hosts |
| Every 256 MiB | Not run. It would add 128 MiB to a heap that is [already tight](garbage.md#a-tight-heap), and up to 5 s to a start |
| Sort lots with their places, and write varints with no branch | Kept. It allocates 100 MB less, and takes the same time within the noise |
| Write accounts among the other parts | Kept. Up to 70 MB no longer waits in the heap. Its effect on waits and on loading was not measured apart |
