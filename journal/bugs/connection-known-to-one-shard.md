# A FIX connection that only one shard knows of

A Logon does not wait for a stalled shard, so shards can know different connections of a session. That caused false `reset-` flags and one unflagged loss.

## The unflagged loss

- **Found by:** reading the traces of the false flags, and asking what would happen if the venue had really reset. No seed of `AnyVenueTest` had shown it.
- **How it showed:** shard 1 stalls during a Logon, the node dies, and the venue resets its sequence at another node. Shard 2 opens the gap and closes the old connection.
  `SessionStateRelay` passes on only open connections, so shard 1 never hears of it, and its accounts lack fills with no flag.
- **Cause:** a node already reported the loss of a connection that some shard lacked, but only if it was listed as logged on when the Logon came. That left out
  a connection of which the journal had only the Logon, and one that a stalled shard listed later.
- **Fix:** once its checks are over, the node reports those too (`PriorConnections.takePartlyKnownLoss`).
- **Test:** `UnprovenLogonTest.aResetIsALossAtAShardThatNeverHeardOfTheOldConnection`. Six of its eight cases failed before.

Relaying the closed connection was rejected. A shard keeps one closed connection for each node, so two shards could pass each other's back and forth for ever.

## The false flags

| Seeds | Cause | Rule |
|---|---|---|
| 501388 | The report that proves the old connection was resent before the stalled shard listed that connection | A connection remembers the fingerprints of its first 5,000 resent reports |
| 300188, 2404143 | The same, and the returning shard declared the loss before the node's proof reached it | The shard takes the loss back if the connection that it took for a new sequence accounts for the lost one |
| 2408687 | The stalled shard answered after the Logout, when the connection had sent its last report | The Logout is reported again if it accounts for more connections |
| 28285, 2506209 | A shard heard of two connections in the wrong order, and took the older one for a new sequence | The Logons' order decides, and the two exchange their standings |

A wrong guess was that a node should add its own recent connections to the shards' lists. In all but one of these seeds the missing connection was at a node that had died, or at another node.
For the last row, merely not flagging was rejected: the older connection would then be closed as covered, even if the later one had really begun a new sequence.

## Two more losses

- If the reset's node also died before the stalled shard returned, the other shard got the old connection second-hand, and closed it as covered. A connection that a shard
  has only second-hand now counts as partly known. Two cases of `itStillIsIfTheResetsNodeDiesBeforeTheOtherShardReturns` failed before.
- A Logon could match by chance the next number of a closed connection that had no report, although the journal showed a reset since. The dropped connection in between was then
  taken up with no proof. Such a connection is no longer one to go on from (`isClosedAndReset`).

## What is left

The second of those came from a temporary variant of the model, in which over a third of the steps harm the cluster, mostly by stalls. It was the only loss in 32,000 plays of unruly and reckless venues.
That variant falsely flags a well-behaved venue in 12 of 3,000 seeds, against 13 before these rules, so they hardly help there. Mostly the connection that one shard missed had saved no report, and nothing can prove its sequence.
Believing a GapFill over its numbers would end many of these flags, but would also hide a lost store, so they stay. One of the 12 is new: a shard that has just returned lists an abandoned Logon as open.

Seeds 7100544 and 7100960 of the venue of spreads show such a flag with the usual model, and are expected failures in `AnyVenueTest`. In both, a shard stalls for six seconds from about the session's first Logon, and misses two connections.
