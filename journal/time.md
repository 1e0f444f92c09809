# A time for each position

## The problem

A risk officer asks what an account was at 14:32, and the journal knew only positions. The time must be the same at every site and
in a recomputation, so it has to be in the journal. Version 1's journals and snapshots can't change.

## Options

None was timed. They differ in what they get wrong.

| Option | Verdict |
|---|---|
| Each node notes when it applied a position | Sites differ, and a replay has nothing |
| The time of the latest epoch | Free, but an idle shard cuts none: a deposit at noon could be dated the evening before. Kept for version 1, whose snapshots already hold it |
| The time at which a node took the batch | Three clocks, and a batch that is sent again keeps its old time, so times would not follow positions |
| The leader starts each entry with the time | Chosen: 20 bytes and one step of the ledger's thread for each entry, of which there are at most 1,333 a second, and nothing for each fill |

## Details that mattered

- The time of the entry and that of the position are kept apart. An entry that takes no position must not change a tag's time, or two
  sites would give one tag two times.
- A new leader's clock may be behind, so time stands still until it catches up. But one entry from a clock that is a year ahead would
  then stop time for a year. A step back of over a minute is therefore believed.
- Times are cut to the microsecond that is printed, so that an answer's `time`, given back as `at`, finds that entry and not the one before.
- A tag's equality leaves the time out, since programs already make tags to compare with.

## Whose clock

Prices were aged by the median of three clocks, but everything else was dated by one node's own. At a node an hour slow, a fill with no time
fell before a split and was doubled. A leader that ran 8 hours fast for a second hid the later fills from every question by time.

| Option | Verdict |
|---|---|
| The early bound by which prices are admitted | With a site dark it is the slower of two clocks, so one slow peer would misdate a right node's inputs |
| The late bound by which they are aged | It counts a node's own fast clock |
| Send no time, and let the leader date the input | It changes a dozen kinds of input, and the leader's clock still needs outvoting |
| A third figure from the same pings: the plain median | Chosen. It costs no message. An outvoted node may be ahead by up to the one-way trip, 17 ms from the far site |

Two clocks that differ settle nothing. The journal must go on, so it takes the leader's. An HTTP input that needs the time is refused, since
another site may know. A command asks the cluster, as it often runs on the host that is wrong, and falls back on its own clock.

A stamp that was held up is dated back to its call's start. It used to be counted back from when the reply came, which put it early by the
return trip, so it lost to a change that was acknowledged before it began. It is now counted from when the request left, and 10 of 10 such
changes on three sites were saved. It may then be late by the outward trip, which is capped at the 500 ms in which no caller is taken to give up.

## From a time to a position

No index is kept. A snapshot's first chunk has its time, so a search reads those, and then replays with no accounts the stretch between the two
that surround the time. Older journals may hold a wrong clock's jump and return, and so pass a time twice. Taking the first crossing is wrong after a
fast clock, and the last after a slow one. So the search finds each crossing, and takes the one whose neighbours are under a minute apart. If that does not
single one out, it refuses. I first searched only stretches whose ends surround the time, and missed a snapshot taken during the wrong run. It now also
searches one whose time falls, and the one before a jump. A step back that no snapshot shows can still go unseen in another stretch.

The figures that follow are from when the replay stopped at the first crossing, which on average read half as much. The question is then asked by
position, so there are two replays. At 9 million positions, `?at=20s` took 8.3 s on a cold
node and a `why` after it 0.9 s. An index would save at most half, and would be one more file to recover, send and trim.

A forked shard remembers the time of its fork, and passes earlier times to its parent. A span across the fork is asked in two halves.

## How much history

The old default of 2 GiB was two hours of an idle cluster, as each sync takes 4 KiB. I first chose 128 GiB, from the bytes of a day's
fills and marks. But at 5,000 fills a second nearly every entry is padding, and the journal grew by 4 MiB a second: 150 GiB a day with
snapshots. The default is now 256 GiB, but no more than is left free, which also shares a disk fairly among local nodes.
