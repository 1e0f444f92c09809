# What an epoch costs

**Decision.** Epochs keep their design, and lose work in many small places. Beside 0.3.0 an epoch takes 0.59 of the CPU on a calm day, 0.39 in a crash, and 0.55 on the wide book.
The goals were 0.5, 0.4 and 0.45. **The first and the last were missed, and the crash's is met only on average.** A calm epoch gained little after the first round. No figure changed. The Vector API and a shared sheet of gains were built, and gained too little to keep.

## The problem

A tick's wait for its shortfall is about three times an epoch's wall time. On three sites at the peak its p99 was 166 ms, 97 with epochs at half their cost, and 51 with epochs free.

## The limit

A line of memory costs 7 ns in a stream, 16 to 25 when scattered and read ahead, and about 300 when nothing overlaps it. The counts are measured. Bytes and instructions are estimates, at five instructions in a nanosecond.

| For one epoch, on seven workers | Calm, 25 ms | Crash, 25 ms | Wide, 50 ms |
|---|---|---|---|
| Lists; positions | 44,000; 2.7M | 114,000; 4.3M | 340,000; 3.4M |
| Paired nets | 224,000 | 281,000 | 213,000 |
| Stressed legs that change | 171,000 | 1.2M | 247,000 |
| Memory | 45 MB, 5 ms | 85 MB, 9 ms | 103 MB, 11 ms |
| Instructions | 65M, 13 ms | 250M, 50 ms | 130M, 26 ms |

The engine is three to five times over the greater of each pair. Java has no prefetch instruction, so a read ahead holds up the thread, and the waits add to the arithmetic instead of hiding behind it.
A short list also costs whole lines: with its place, its mark and its value, about six for three positions.

## How it was measured

`EngineBench -Dworkers=7` with a node's options, on 8-core virtual machines. The other cases add `-Dday=CRASH`, `-Dwide=true -DepochMs=50` and `-Dgroups=11`. Figures are ms of CPU for an epoch's marks.
A copy of the bench with a quicker set-up ran each pair in turn, on three machines, with six new seeds. Every pair gave the same hash.

| | 0.3.0 | Now | Ratio of the sums; range of the pairs |
|---|---|---|---|
| Calm | 76; 73; 69; 64; 76; 68 | 44; 47; 45; 37; 41; 38 | 0.59; 0.54 to 0.65 |
| Crash | 517; 495; 483; 534; 486; 504 | 220; 196; 197; 189; 184; 184 | 0.39; 0.35 to 0.42 |
| Wide | 250; 258; 263; 211; 246; 212 | 141; 138; 145; 120; 118; 133 | 0.55; 0.48 to 0.63 |

Before the last step below, three pairs with the usual seed gave 0.52 to 0.57, 0.40 to 0.44, and 0.49 to 0.71. One pair with all stocks in groups gave 0.41.
When the two builds take turns in one process, a crash's ratio is 0.46 to 0.50. These changes were not timed by themselves in nodes.

For the tables below, several builds ran in one process and took turns of four epochs. Two builds that should be alike still differ by about 3%, so smaller figures show nothing.

## What each change gains

The first round is `f2e95222`. Each step is against the one before, in percent, in three runs.

| Step | Calm | Crash | Wide |
|---|---|---|---|
| A future's tick leaves scans alone | -11, -10, -8 | -4, +2, +5 | -8, -8, -7 |
| Legs go family by family, and a net is charged once | -1, -5, -7 | -14, -18, -21 | +2, +1, 0 |
| Marks go 64 at a time | -4, 0, -2 | -12, -6, +2 | -6, -7, -3 |
| Simple strategies have short records, and are priced by shape | -14, -17, -12 | -8, -9, -20 | -9, -8, -9 |
| Short lists share arrays, in order of instrument | -4, -8, -11 | -5, -10, +9 | -16, -16, -13 |
| A group's results change in one visit | -7, -6, 0 | +3, +9, -5 | -6, -3, -5 |
| No branch is first taken in a crash | 0, +2, -2 | -2, -14, -15 | -2, +1, +1 |
| Less work for each instrument | -3, -3, -4 | -4, +2, -8 | +1, -2, -1 |

That round left an epoch at 0.60 to 0.65 of its cost. The second follows, with one or two runs for each step. The changes in its first row were not timed apart.

| Step | Calm | Crash | Wide | All in groups |
|---|---|---|---|---|
| Cheap options' minimums go many lists at a time; sets are combined in bulk; a stock's gains take two divisions; reaches and floors change less often | -9, -10 | -6 | -12, -12 | |
| Black's formula runs in columns, which the compiler vectorizes | | -8 | | |
| A node rehearses a crash as it starts | +3, +4, +1, -2 | -10 | | |
| A stock that is alone in its class skips the class's net | -2 | | 0 | -12 |
| And adds only two steps to its group | -5 | | -1 | -15 |
| A mark is set just before its list moves | -4 | | -1 | |
| Paired nets that rest within bounds are listed | | -2 | | |
| A long list is read ahead as it is walked | -4 | | +2 | |

These do not add up. Timed directly, all the steps after the first row but the last gained 2% twice on a calm day and lost 5% once, and gained 5% on the wide book.

**Pricing.** A vector took about 750 ns alone, and takes about 500, to the same bits. Half of what is left is logarithms and Newton's method, one option at a time.

**The rehearsal.** A crash's first epochs took up to 480 ms, against 195 for its later ones. The JVM had dropped a dozen compiled methods, and seven threads then shared the counters of their slow versions.
So a node with four cores or more takes a small made-up book through four crashes, on a thread of its own. That takes a second or two. A calm epoch may be a little dearer for it, as the compiled code has more branches.

**The `ledger` thread** does its part of an epoch before any worker starts. `RepricingSpeed -Duntidy=true` times it. Telling of the moved marks in batches, with their bands and trusted marks read ahead, took a mark from
about 124 ns to 101 on the wide book, and from 160 to 144 on the usual one. That is 13 ms for a wide epoch. An epoch of a crash still takes it about 20 ms, mostly to anchor 30,000 options, and that gained only 4%.

## Designs that lost

| Design | Result | Why it was not kept |
|---|---|---|
| [The Vector API](prototypes/vector-api.patch), for a net's ten sums, its worst point, and the walk of long lists | Calm -1%, crash +1%, wide -1% | Arithmetic is not the cost. It needs a flag, which prints a warning at every start |
| [One sheet of gains](prototypes/shared-sheet.patch) that all workers share | Crash -3%, and fills +3% | That is within the noise. Vectors were already priced once for all workers |
| [Classes worked out from their legs](prototypes/ClassesFromLegs.java) and such a sheet | Its loop alone takes 40 ms for 439,000 nets. The profile gives those about 90 now | It would save at most a fifth of a crash. A fill would read the gains of all its net's legs, and large nets would still need sums, so there would be two kinds of class |
| Each instrument's other figures, worked out once | Not built | The profile gives stocks' charges and underlyings' quotes 4% of a wide epoch, and under 2% of a calm one. The rest of the work for each instrument is each worker's own lists and marks |

Both patches apply to `7ea7349a`. [Other engines](other-engines.md) has the designs that do not push.

## What failed

Each of these was run once, and changed nothing beyond the noise: reading the totals ahead, for each short list or at each slice; reading each page of a long list ahead; reading 16 runs of paired nets ahead together;
a loop of its own for options' lists; walking a long list in four places at once; packing the shelves after the first valuation; larger batches; and no unrolling. With the totals cut down to 8 KB, an epoch was no cheaper.

Adding each net's charge to the totals at once, and not in batches, cost 7% in a crash. Leaving out the reads ahead of dense streams cost 2 to 6%. Forbidding the compiler's traps saved 10% in a crash, but cost 15% when calm and 25% on fills.

## Wrong guesses

- That the cost was instructions. Writing out the loops of ten gained little, and then the Vector API gained nothing.
- That it was then the memory's bandwidth. With the seven workers taking turns, an epoch takes the same CPU as when they run together.
- That following legs family by family would halve a crash. Rewriting each net's sums and each list's amounts still moves about 150 MB.
- That work for each instrument, a third of a wide epoch, was figures that could be shared. It is nearly all misses on a worker's own memory.
- That a profile of a crash showed the compiled code. A fifth of it was the JVM catching up.

## What is left

| Share of an epoch, % | Calm | Crash | Wide |
|---|---|---|---|
| Setting marks, and moving lists | 39 | 18 | 55 |
| Paired nets | 25 | 9 | 14 |
| Stressed nets | 34 | 52 | 29 |
| Pricing | Under 1 | 15 | Under 1 |

No line of a profile has over 8%. The next steps all change a layout that fills use too: positions in four bytes and not eight, one array for marks and values, and classes from their legs.
On the wide book, a change of date also holds the `ledger` thread for about a third of a second, as it visits every instrument.
