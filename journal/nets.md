# Nets that a fill changes in constant time

**Decision.** The engine still [pushes](engine.md) marks to every account, but its nets are new. A stressed net keeps only sums, and each of its legs adds to them.
A paired net is one block, with its legs and its charges. A fill costs 35 to 40% less, and an epoch up to a tenth less. In a crash an epoch costs up to 14% more.
With every stock in a group, the whole costs a ninth of what it did. The aim was half the time for an epoch, and that was missed.

## The problem

At the peak a node's workers took 3 cores: 4.4 µs for a fill, and 72 ms for a round of epochs. Of a fill's time, 44% went in charging its net again. A stressed net was walked
three times, and the largest have 1,400 legs. A paired net followed chains of [shared figures](families.md) that nothing could read ahead. With large groups, `--day terms` never caught up.

## The hardware's limits

A small C program measured the 8-core virtual machines, with five threads at once.

| Memory in use by a thread | A load that the next one waits for | Loads that overlap | A walk |
|---|---|---|---|
| 1 MB | 11 to 24 ns | 1.2 to 1.6 ns | 45 to 100 GB/s |
| 4 MB | 58 to 150 | 1.3 to 11 | 46 to 90 |
| 512 MB | 180 to 300 | 8 to 17 | 14 to 36 |

So only the second cache helps, and an epoch empties it. A miss that is read ahead costs a twentieth of one that is not. The tightest loop, of 12 instructions for each position,
takes 2.2 ns, so a core does about 5 instructions in a nanosecond.

A calm epoch of 25 ms makes one of five workers visit 500,000 positions in 5,400 lists. Before any rested, it also visited 119,000 paired nets and 69,000 stressed legs.
After, it touches about 20 MB. By these counts the floor is about 2.5 ms for the memory and 4 for the instructions, against 10 to 14 measured. The rest is misses that nothing reads ahead, and no line of the profile has
over 9% of it. A fill touches 30 to 40 lines, which is 0.4 µs, against 1.4 to 1.9 measured.

## The design

- **Stressed nets** have no list of legs. Each instrument has a list of its legs, and the amounts that one contract adds to a net. A fill or a new vector adds a difference. A class in a group adds its results to the group's net.
  Sums wrap and unwrap exactly, so a net that grows too large and shrinks again needs no rebuilding.
- **Paired nets** of 64 underlyings share an array, so that an epoch streams them. Their charges hold strikes and no price.
- **What rests.** A covered option that is out of the money, most spreads, and a class that does worst where its stock does, cost a constant within a band of the underlying's mark.
- Nets are kept for each currency, and sums can have fractions. Both used to go to `Reference`.

## How it was measured

`EngineBench` drives five `Book`s with the benchmark's book and traffic, and prints a hash of every answer and crossing. Every row below gave the old engine's hash.
The figures are ms of CPU for 25 ms of the peak, with half of the fills answered. These machines change speed by half within minutes, so the builds that are compared ran at the same time,
on one 32-core machine that had other work too. The old nets are those of `807cd548`.

| | Old nets: fills; epoch | New nets |
|---|---|---|
| Calm, three runs | 29, 30, 30; 72, 76, 74 | 19, 20, 19; 71, 73, 68 |
| Calm, on a quiet 8-core machine | 21; 52 | 14; 49 |
| Calm, 10 ms epochs | 11; 50 | 7; 47 |
| A crash, three runs | 33, 31, 31; 366, 343, 321 | 20, 20, 20; 383, 392, 356 |
| Every stock in one of 11 groups | 1,389; 220 | 21; 153 |
| 1.2 million instruments, 50 ms epochs | 56; 233 | 38; 206 |

In nodes on three sites, one run each with seed 9102, the p99 from fill to answer at the leader's site went from 819 ms to 218. The workers' CPU stayed at 3 cores, since the pacer gives
epochs a third of their time whatever they cost.

## What each part gains by itself

Each was taken out alone, and run beside the whole, three times.

| Part | Without it, an epoch takes | Kept |
|---|---|---|
| Paired charges that rest | 13, 15 and 22% longer | Yes |
| Classes that rest on their stock | 7, 11 and 16% longer; in a crash, 1% less | Yes |
| Adding to the totals in batches, so that their misses overlap | 2, 6 and 7% longer | Yes |
| Charging a net once for a batch of new vectors | In a crash, 3, 5 and 7% longer | Yes |
| An array for each shape of strategy, so that branches are guessed | 2% longer, 5% less, 1% longer | No |
| A group's offset by one multiplication, in place of two divisions | 1% less, 3% longer, the same | No |

These gained nothing either: the compiler's default limits on inlining (14% less, the same and 3% more, on three machines), and reading 128 lists ahead in place of 48 (2% less and 4% more).

## Wrong guesses

- That walking every net, with nothing at rest, would take 5 ms a worker, as streaming is cheap. It took 16 to 23, against the old engine's 15. I had counted on four times the instructions in a nanosecond,
  and on the totals and the options' values staying in the cache. Resting came back in a simpler form.
- That guessed branches and fewer instructions would then matter. Neither did.
- That two runs in turn could be compared. They said that an epoch was a fifth cheaper. Run at the same time, it is 1 to 9%.

## What is left

With only the 1,200 largest accounts loaded, a calm epoch takes 24 ms, against 55 for all. In a crash it is 239 against 338. So valuing the small accounts on demand can save at most half
when calm, before its own cost, and less than a third in a crash. That agrees with what [the hybrid](engine.md) found.

Each worker visits every changed instrument. An epoch takes 60 ms on two workers and 83 on seven.

A stock that is alone in its class, in a group, still has a net for the class. Adding it straight to the group should about halve an epoch when every stock is in one. It is not built.
