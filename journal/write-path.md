# Who acknowledges a fill

## The problem

The wait that matters runs from a fill's send to a fresh answer that includes it, at any of three sites, and through a
change of leader. In the usual design a client finds the leader and the leader replies. Then every client must learn of
each election, across a lossy link, and the leader alone values every fill's account.

## Options

| Option | Hops at the other metro site | After an election | Who values answers |
|---|---|---|---|
| Clients send to the leader | client, leader, follower, leader, client | every client must find the new leader | the leader, for all sites |
| The local node forwards, and relays the leader's reply | two more | the node forwards again | the leader, for all sites |
| The local node forwards, and replies when it applies the entry itself | as the first | the node forwards again | each site, for its own clients |

Only the last was built; the others were weighed by counting hops. It needs one more message from the leader, which
says how far its own disk is durable. A follower that has fsynced the same entry then knows that two disks have it.

Measured on real machines with a small book, fill to answer at the leader's site was 5.2 ms at the median, level with a
bare message over the same hops (5.1 to 5.6). At scale 1 the second metro site is no slower than the leader's.

## What it costs

- A batch is journaled twice if the leader changes while it is in flight, so every input must be safe to repeat. Fills
  have identities. Changes of terms needed one too: without a request id, a delayed copy of "rate 30%" could land after
  "rate 40%" and undo it.
- When only the link between the metro sites is cut, the follower there can reach no leader. It says that it is not
  serving, and its clients go to another site.

## The log stays in memory

A follower that is behind is served from memory, or else from a snapshot file. The journal on disk is read only at
start-up and for audits, so the sequencer has no asynchronous reads, and the journal no index. The price is memory for
all entries since the latest snapshot, and a snapshot transfer for a follower that was away for more than about 20 s at
peak. That is the quicker way back in any case: 90 s of peak is about 600 MB of journal, and a snapshot about 60 MB.

## What the simulator found

The whole replica first ran under random faults with no wrong answer, but twice it failed to heal:

- One seed in the first 1,000: retention deleted a snapshot that the sequencer still offered, and the follower's
  requests kept that offer alive for ever. A failed read now withdraws the offer.
- Four seeds in the next 12,000, after that fix: the follower waits a second before it takes a new offer, by which time
  that file had been deleted too. The first fix had treated a symptom. Files on offer are now held open.
