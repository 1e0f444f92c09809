# Keeping a replay for the next question

## The problem

Every question about the past restored a snapshot and replayed the journal after it, one input at a time. A question by time first replayed that whole interval, and the newest one too, only to find its position.

A replay already kept only the accounts that were asked about. It can't skip the other accounts' inputs, because they decide which fills are repeats, which marks are suspect and when
a split takes effect. So its limit is the `ledger` thread's own work on up to 128 MiB of journal.

## The design

- Plain fills are replayed in columns, except in the batch that holds the position.
- A search by time stops at the first crossing, if the snapshots' counts show that time never stepped back.
- A replay records every account's changes on a tape, at 16 bytes a fill. About 3 MiB of journal before its target it takes a snapshot in memory, without accounts.
  The next question restores that, rebuilds its own accounts from the tape, and replays the rest.
- A node keeps one such waypoint for ten minutes, and drops it when its heap is short. At scale 1 it takes an estimated 400 MB.

Keeping the replay's live state was rejected: it has always passed the position already, so it could not even answer for another account at the same position.

## Figures

The folder had scale 1, and 10.3 million inputs between the snapshot and the position, which is the worst case. Times are seconds on one thread of a busy machine, in single runs. All answers were equal.

| | First question, in a new JVM; again | Another account, 2,000 positions earlier | `why` over 100,000 positions |
|---|---|---|---|
| Before | 6.5 and 7.5; 4.3 | 4.3 to 4.8 | 4.0 to 4.7 |
| With a tape of varints | 5.7; 3.2 | 0.66 | 0.67 |
| **With a tape of two longs a fill** | 5.8; 2.7 and 2.9 | 0.50 to 0.84 | 0.54 to 0.62 |

Most of what a later question still costs is the restoring of names and instruments. A question more than about half a second of the peak before the last one starts from the file again.

A replay guesses where to take its waypoint from the bytes that it has read for each position. After an empty first entry it took it at once, so the second question replayed everything again: 5.3 to 5.9 s at scale 0.5.
It now takes another if the target turns out to be further off, and that question takes 0.5 to 0.9 s. A first question whose replay includes the opening load still takes 5 to 10 s at that scale.
