# Shards exchange their numbers

A number must count once in the whole cluster, and shards must not wait for each other.

| Option | Verdict |
|---|---|
| One owner for each source | Two commits for a fill, and one shard's outage stops all |
| Mend the client's settling | HTTP, `load` and a killed client still tell nobody |
| The firm-wide outbox | It has a limit, and a shard that is down would fill it in seconds |
| Bitmaps | A shard that finds an overlap also needs the account, and a new leader must be able to resume in the middle |
| **A replicated log of (source, number, account), sent in order** | Chosen |

Each leader sends each other shard the next rows of its log, without accounts, every 100 ms. The receiver takes those numbers, so a later use
is a conflict. If it had one already, it looks in its own log and flags the account. A message also says how far its sender has heard the receiver,
but only if it holds all that the sender has saved. Once every shard has said that of a row, no overlap with it is still on its way, and it is dropped.

A message takes a journal position only if it raises a doubt. A fork's parent and children count on from the same place. After a recovery the count
jumps to the time in nanoseconds, past whatever the others heard of the lost history.

The client still settles ranges. That keeps a numbering with gaps small, and makes its own immediate reuse a conflict and not two flags.

## Cost

- Every shard journals one or two bytes for each number of the whole firm, and sets a bit for it. Numbers that are hashes take their 120 bytes in every shard.
- While a shard is down, the others keep about 6 bytes for each number that they save, with no bound but the heap's reserve.
- The trading core's quick path took only a source's highest number. Another shard may now be ahead, so it takes any new one.
- Numbers from before version 5, and those that a recovered shard had heard, come by [a copy of the whole set](bugs/shard-lacks-others-numbers.md).
