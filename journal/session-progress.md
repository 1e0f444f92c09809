# A drop copy's progress lives in the journal

## The problem

Each node kept its own numbers, last report and gaps. After a failover the new node could not tell an honest GapFill from one over lost fills, nor an old
numbering from a new one, and the old node's gap never ended. A lease was renewed by any message, however old.

## Design

Each connection has a random number. Its node sends each shard a `SessionProgress` about once a second: the bookmark, the runs that a live connection lost,
and the earlier connections that it accounts for. A connection is open until it logs out, is taken up by a later one, or another copy goes on past its end.
The shard has one rule for each outcome (`Session`): a gap while some connection is open and none vouches, and a loss when a new numbering catches up instead.

| Question | Options | Chosen, and why |
|---|---|---|
| Whose bookmark does a Logon go on from? | The node's own; the latest; the one whose numbers came nearest | The nearest. Two copies have separate numberings, so it is only a guess. The resent last report is the proof, and a wrong guess costs a resend, in which the right connection's report is recognised |
| Which shard's copy of the bookmark? | The slowest; the newest | The newest. A report is sent only once every shard has saved the fills before it, so each is true of all shards |
| Who judges a new numbering? | Always the shard; always the node | The node if every open connection was its own, as it knows that they are dead, and can count a `loss` at once. Otherwise the shard, since only it sees a second copy go on |
| What dates a renewal? | Its arrival; the node's clock; the positions that its sender had seen; an offset from the last acknowledged report | The offset. Arrival let a held-up renewal lengthen a lease, and positions have no time on a quiet shard |
| How does a Logon wait for a dead shard? | For ever; not at all; 1 s, and then for a fresh acknowledgement from another shard | The last. It tells a dead shard from a site that has just gone dark |
| Who is flagged? | Accounts with kept reports from the source; every account | Every account. Nothing says whom a source may trade for |
| Is a GapFill over an absence a loss? | Always; never; unless the venue resends the last saved report, or with none its next | The last. The first would flag every missed heartbeat |

## Wrong guesses

- That a connection's state could all be thrown away with it. A message that is too long ends its connection, so the count of its copies must outlast that.
- That a TestRequest needs a new report only if a fill came before it. The next node then asked for the TestRequest's own number, which a venue that keeps
  no messages would have gap-filled, for a false loss.
- That the resent last report settles all the numbers after it. `UpgradeIT`'s venue has reports where the recorded one had heartbeats, as a second copy may, and its
  TestRequest was answered before they came. The rest of that answer is now awaited too.

## Cost

- A TestRequest from the venue is answered one commit later, and not at all while no shard can be reached.
- A Logon takes two round trips to the shards, or 2 s while one is down, and is refused when none can be reached.
- A busy venue is probed each second too. One that has ever answered a probe must go on doing so.
- A lost drop copy flags the whole firm.
- Until version 5 takes effect, an upgraded node flags a stuck gap by the lease, after 4 s, and no longer after 2 s.

## What is left

- A venue that answers [neither a TestRequest nor a ResendRequest](bugs/venue-that-answers-no-probe.md) is flagged whenever it is idle.
- A venue that keeps no messages, and loses a numbering's first report with its connection, is found out only by its next report on the next connection.
- A venue that never logs on, or discards what it queued after its Logout, gives the cluster no sign.
