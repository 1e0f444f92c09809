# What a node can't know of its caller

A reader of the project's own records (a model) listed these. In each, a node has the same inputs in two worlds, one of them an ordinary day, and the right replies differ.

| Script | The ordinary world | The other | What closing it would cost |
|---|---|---|---|
| `age_leaves_out_the_way_back` | The reply arrives at once | A proxy holds it for a second | The bytes have left in both, so every reply would be marked. Only the caller can add its own wait, as the Java client and the console do |
| `read_with_no_token_goes_back` | A new caller asks a cut-off site with `?stale=ok`, and is promised an answer | The same request comes from a caller that has read elsewhere since the cut | Refusing both. Nothing crosses the cut but what the caller brings, which is its token |
| `cut_off_site_fresh_for_a_moment` | The leader's next heartbeat is on its way | It will never come | Holding each read until the leader has been heard from since it began. That is a round trip, 70 ms at the far site, which is the whole goal for an answer, and a mark in every election. A read with no token does just that. The answer's prices are as fresh as it says |

In one run a site that had been cut off marked its first read stale after 208 ms. Cheaper ways to shorten that were weighed by reading, and none closes it:

- Holding each read until any message of a peer arrives needs no round trip. But what was on its way at the cut still arrives, for up to 35 ms. And a caller that reads in a loop would wait for a heartbeat each time,
  which is 8 ms, or 32 in an idle shard, where its whole call took 2 ms on a busy machine.
- Marking reads after three missed heartbeats leaves 23 ms, and flags an ordinary day at every pause that long. Holding them then, in place of the mark, leaves the same 23 ms.

A read can also overtake an event of the stream, as they come on two connections and perhaps from two sites. The event has left before the read is asked. Leaving it out would break the stream's promise to miss
nothing, and holding each read until every subscriber has taken its events would let a slow one stop them all. Each answer has its position, so a caller can keep the later one.
The Java client [does that itself](stream-event-older-than-a-read.md).
