# What flags cost after a crash

In the benchmark's crash, fills waited 2.5 to 3 s at p99, for many seconds after prices had stopped falling. Options that never tick then flag their holders, and an answer
carries 5.7 reasons on average.

## Method

`DaySpeed CRASH` plays the day through a ledger and four workers, with the whole book, and codes one site's answers (133,000 a second). It prints a hash of every answer and crossing, with
their reasons. Figures are ms of CPU for one second of the day, from single runs on a shared machine, where runs of one build differ by a fifth.

| | Calm | After the crash, before | After the crash, now |
|---|---|---|---|
| Encoding answers | 13 | 140 to 166 | 53 to 66 |
| Decoding them | 8 | 63 to 76 | 30 to 34 |
| Bytes an answer | 11 | 82 to 91 | 24 |
| The workers' epochs in the crash's own second, over a calm second's | | 1.49 | 1.20 to 1.25 |

## In the workers

A new flag sent each holder through a search of all its positions. That was 15% of the workers' time in the crash's second, and most of it fell in a few epochs.
Now raising a flag notes the position that it touches (`PossibleUses`), and an answer checks only those. One more flag on an account that is already incomplete is no news to the sweep.
The crash rehearsal raises flags too, which cut the workers' deoptimizations in that second from 79 to 28.

The first version noted every such position. A profile of real nodes showed that every mark is flagged `never_priced` while a book loads, so it noted the whole book and kept that memory.
A list now stops at an account's lowest 30 marks, but only while an eighth of all marks are flagged. Cutting every list was worse: late ticks come and go by the hundred, and
each wave sent the largest accounts through all their positions, which was 4% of an overloaded node's workers.

## On the wire

Each message spelled out its own reasons, about one for each answer.

| Option | Result |
|---|---|
| Keep the format, and cache each reason's bytes at both ends | No gain: 139 to 149 ms to encode, and 84 to 88 to decode. We had guessed that the cost was in making strings, but it was cache misses, and the caches had as many |
| Number the reasons for a whole connection, and find a number by the object's identity | Chosen. The client offers it on first seeing a reason, so calm connections and older clients are unchanged |
| Number whole lists too | Not built. It might halve what is left, for a few MB on each connection |

## In nodes

In one disturbed run at scale 1 there was no stall after the fall: the p99 of those seconds was 70 to 250 ms. An epoch cost 141 to 159 ms of CPU in the crash's second, and 104 over the run.

## What is left

The ledger thread still takes 230 to 340 ms of the crash's second, or 12 ms an epoch, against a goal of 150. Its profile is flat. Checking a chain's options at most every 100 ms should halve that,
but it would delay their flags by as long, so it was not done.
