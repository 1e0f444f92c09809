# A drop copy that falls silent

## The problem

A site went dark with a venue's only FIX session. The other two lacked its later fills and gave an excess of 97,500 for one of -152,500,
fresh and with no doubt open. Only the node that had the session could raise a gap, and that node was the one that had died.

## Who notices

| Option | Verdict |
|---|---|
| The other gateways poll the session's node, and send a gap | Not built. It needs a rule for who speaks, loses to a restart of all nodes until a gateway has started, and races with the reconnection |
| A lease that is carried from shard 1, like other firm-wide inputs | Not built. Renewals would fill the outbox while a shard is down, and be replayed as if new |
| A lease that the gateway renews at each shard, and that the journal ends | Chosen. The flag is a function of the journal, so it needs no watcher, and an audit reproduces it |

A session costs each shard one or two small inputs a second, and a shard with no feed as many empty epochs. The lease is 4 s: the promise is
5 s, a renewal can follow the last message by 0.5 s, and a failover takes the rest.

## What a renewal must not do

- It must not be old. One that waited out a partition would end the flag while the venue is still away. Dating it would trust one node's
  clock, so it carries the positions that its sender had seen, and counts only if those include the lapse or Logout.
- It must not pass fills. It waits behind all that was received, and is dropped if that took 2.5 s.
- A Logon is no renewal, or a counterparty that keeps connecting and never resends would stay unflagged.

## A connection that dies with no sign

Heartbeats find it after more than a minute, and meanwhile the venue's Logons were refused for 77 s. TCP keepalive would need no messages, but the
kernel of a hung venue or of a proxy answers it. So a quiet counterparty is sent TestRequests. Scripts that play a venue ignore those, and
would be flagged whenever idle, so silence counts only once a counterparty has answered one.

## A new numbering at another node

A node that has never had the session took a Logon with reset numbers for caught up, which ended the flag with the fills gone. So each renewal carries the
session's next number, and the journal compares each Logon with it. A lower one opens a gap that only an operator ends.

A second copy begins with a low number too. Flagging it would raise an alarm each morning, and passing it would miss a venue that reconnects within the
lease. So the overtaken lease runs on: a renewal that has seen the Logon proves that the first copy is alive, and its end proves the loss.

## One doubt for a gap

At first each account had a doubt of its own, in three sorted trees and an index. On a busy machine, with cold code, raising 101,000 took 2.2 to 2.3 s and ending them
1.3 to 1.7 s, just as a site went dark. Now a gap is one doubt with a bit for each account, and two runs raised 101,000 flags in 0.21 and 0.25 s, and ended them in 0.04 and 0.07 s.
The set is stored, and not looked up from the source's reports, since those are forgotten in time and the flag must not be.

## Wrong guesses, and what is left

- I assumed that every shard has epochs. One with no feed has none unless it asks, so the leases ask.
- A new numbering that has already passed the old one's last number is noticed only by a node that had the old one.
