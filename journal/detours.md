# By way of the third site

## The problem

With only the link between A and B cut, the leader went on with C, and B was stale until the link was mended, although it could
reach C all along. B needs more than the journal: it forwards fills and ticks to the leader, confirms reads with it, and compares clocks.

## Options

| Option | Verdict |
|---|---|
| C serves B the journal | A second kind of following, and a special case for each other kind of message. Not built |
| Only move leadership to C | B is stale until then, and a restart at A or B still can't hear both peers. Not built by itself |
| Send any message for an unreachable peer by way of the third | Built. The leader's far link then carries the journal twice |
| That, and send C's copy only, with a reference to it for B | Saves the bytes but not B's second far round trip, and ties routing to entries. Not built |
| That, and move leadership to C after half a second | Chosen |

Routing sits under the sequencer, which is told three things only: that a detour has begun, that it is on one, and that a link has reconnected. It already
coped with lost, late and repeated messages, so the model and the argument for safety are unchanged. The hand-over is the one
that a stopping leader makes.

## When to go round

A timeout can't tell a cut link from a dead or paused peer, and would load the far link at every failover, just as commits come to depend on
it. So beacons carry evidence instead: the third names the latest beacon that it has had from the peer. If such beacons don't arrive here for
15 ms, and nothing else does either, the link is at fault.

The first version looked only at beacons. On a starved machine it started up to 14 detours in half a minute, each with a resend. It also restarted
a link's probation whenever the way round was the quicker, which for the far link is often. Both showed only in real processes.

## Measurements

The simulator, 50 seeds each, with A leading. A's link to B is cut for 1.6 s and then heals, and all clients use B. Times are median / worst, in
ms. Each variant is an edit of one line, shown in brackets. The variants were measured just before the last change to when a detour starts.

| Variant | Gap in acks | Oldest prices at B | A read with no token, once settled | Stale answers |
|---|---|---|---|---|
| No detour (`simulator/planted/no-detour.patch`) | 1,582 / 1,589 | 1,595 / 1,612 | waits for the link | 16% |
| The follower reports what it missed (no `onDetourBegan`) | 185 / 201 | 208 / 228 | 37 / 74 | 0 |
| No hand-over (`setDetoured(false)`) | 136 / 155 | 127 / 147 | 74 / 113 | 0 |
| **As built** | **137 / 155** | **134 / 164** | **37 / 79** | **0** |

Bytes on the far links, from three local processes behind a delaying proxy, each taking 100,000 cash movements. One run each, in MB:

| | A to C | C to A | B to C | C to B |
|---|---|---|---|---|
| No cut | 12.5 | 3.9 | 0.0 | 0.0 |
| Cut, no hand-over | 24.1 | 8.1 | 4.0 | 12.0 |
| **Cut, as built** | **4.0** | **12.0** | **4.0** | **12.0** |

## As built

Each replica sends both peers a beacon every 8 ms, which names the latest beacon that it has had from the other. If a peer's
beacons reach the third member but not this one, the link has failed, and every message for that peer goes by way of the
third: about 70 ms after the metro link is cut. Silence alone starts no detour. The direct link is used again once it has
worked for 200 ms.

A leader is replaced after 82 ms of silence. That grows to one and a half times any longer pause that a leader has lately come back from, and
shrinks again within about half a minute.

A leader that has needed a detour for half a second hands over to the member that reaches both others, unless a follower is still catching up. Each link then carries
the journal once, as it did before, and a fill takes one far round trip at every site.

## What it does not do

- The doubled traffic lasts half a second. A far link with no room for it makes B stale for that time.
- If B's is also the only live feed, its ticks cross the far link four times until the hand-over. Four answers in one of two seeds were up to
  11 ms too old at that moment.
- Two links cut in one direction each can leave a way round in theory, but TCP needs both directions, so none is sought.
- A link that passes beacons and drops large packets is [noticed](bugs/link-drops-large-packets.md) only after two seconds.
