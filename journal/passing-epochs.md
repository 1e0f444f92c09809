# Fills that pass an epoch

## The problem

A worker books no fill while it applies an epoch. With an epoch at 26 ms from start to end, an emulation that let fills through at no cost took their waits from 22 / 92 ms to 17 / 53 (p50 / p99), and left
the ticks' alone. It left out the cost of giving a fill its answer at the old marks, while the engine is half way to the new ones.

## The journal's side

Two designs keep a tag one prefix of the journal.

| Design | Verdict |
|---|---|
| The ledger applies the epoch at once, and only the books lag until a later entry | Every reader of the market needs a view from before the epoch: details, stress, snapshots and `recompute`. Each is a new way to give a wrong figure |
| The marks are journaled as a preview that changes no state, and a later entry applies them as an ordinary epoch | Better. The preview is only a hint to the workers, so no figure can depend on it. New vectors are not known until the second entry, so most of a crash's epoch still can't be passed |

Cutting an epoch into small ones by family needs no new mechanism at all. It was rejected: an account that is long one stock and short another would show a false shortfall between the two.

## The engine's side

The engine keeps a copy of the totals while it applies marks in slices. A fill between slices can be booked as ever, if no slice ends within a family. What is missing is its effect on the copy.

[The prototype](prototypes/passing-fills.patch) works that out from the legs that are charged together with the fill, at the old marks, with the arithmetic that stress uses. It equals `Reference` in the property test. These are ms of
CPU for a round of 25 ms on seven workers, in `EngineBench` on an 8-core virtual machine, with 10 of each 25 ms of fills passing. The second row is two runs.

| | Fills | Marks | In all | Busiest worker |
|---|---|---|---|---|
| Fills wait | 12 | 66 | 82 | 14 |
| Fills pass | 109; 77 | 73; 58 | 187; 139 | 38; 24 |

A passing fill cost 16 to 24 µs, where the guess was 1.5. The guess went by the usual net, of a few legs. But the busiest accounts hold nearly every option of an index, and each round gathers and prices those thousands of legs again.
Gathering is 40% of the added cost and pricing 50%. The busiest worker then needs the whole round or more, so the prototype was not put in a node.

## Not built

| Design | Estimate |
|---|---|
| Preview only the lists and the paired nets, and leave the stressed nets for the second entry | Those are 52% of a calm epoch. A fill's wait would fall by half an epoch, for a second pairing of every passing fill |
| Copy each stressed net's sums as an epoch first changes them | About 2% of an epoch, and a passing fill near twice the usual cost. It states the charging of classes, groups and scans once more, and is the one to try next |
| Two engines that take the epochs in turn | It needs no new arithmetic, but 40% more CPU and twice the memory |

Passing moves work and saves none. The slowest fills are at the end of a burst, and the second entry would fall within it, unless the leader held that back at the ticks' expense. So it is worth at most an epoch's length, and cheaper epochs were put first.
