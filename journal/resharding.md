# More shards, by forking

## The problem

The number of shards was fixed at `init`. Ownership lived only in the sessions, which refused another shard's account by a table
that they had read at start. A firm that outgrew its cluster had to export positions and start again, which loses every fill's
identity, so that a resent fill is booked twice.

## Options

These were weighed by their failures. Only the last was built.

| Option | Verdict |
|---|---|
| Move accounts one slot at a time, as inputs | An account's identities are not kept by account, and fingerprints are made of the shard's own name ids. Repeats would have to be asked of the old shard for ever |
| Stop everything, and copy each data folder | Each log's uncommitted tail can commit in the parent and not in the child, so a firm-wide input would hold in only one. It also needs a cold start, and the operator must move gigabytes between hosts |
| Copy the three folders while they run | Three copies from three moments are three restored backups, which is the one thing that the restart rule can't survive |
| Journal a fork; the child starts a new log from a snapshot at that entry | Chosen |

## Why it is safe

- The command only writes files, and the configuration last. Everything after that is driven by a node seeing that its table is
  later than its shard's, so there is no step to resume after a crash.
- The fork has two steps. After the first, the state is the same for parent and child, so one snapshot serves both. Each drops the
  other's accounts before its next body, knowing only its own shard number.
- A session of the old table checks, just before each reply, that no fork has begun. So nobody hears "unknown account", a refusal
  or half a list from a shard that has dropped accounts. They see a closed connection, which they already know how to handle.
- The state refuses a moved account's input itself, and leaves its identity free. A check in the session alone would miss a bust
  that comes back from the fill index after the fork.
- An old token has no position for a new shard, and needs none: the child starts from everything that its parent had shown anyone.
  That spared a lineage of shards in tokens and cursors.
- The child's snapshot is kept outside the history. At peak, history turns over in minutes, and an operator who was slow to start
  the new nodes would otherwise have lost their accounts. No ordinary snapshot is begun while it is being written.

## Wrong guesses

- The first refusal of a client with the old table was `invalid`, so that it would fail at once. A node's own HTTP and FIX gateways
  are such clients for a moment, and would have told a venue that a good fill was bad. It is `unavailable`.
- The property test, which runs a mixed journal through a whole shard and through a parent and child, found that a split's later
  correction still visited a removed account whose past lot had gone to zero.

## Left undone

The aim was a stop of 10 s, and it is 13 to 15 at scale 1. I have not profiled it. The child starts a JVM, loads all of its parent's
accounts and only then drops half, so skipping those as it loads is the first thing to try.

A running Java client does not follow the change. A child serves nothing until it has fetched the whole fill index, which can be 5 GB;
it could start from the snapshot and fetch the index behind it, as a node does from its peers.

## The pause at 9 million positions

With the benchmark's 9 million positions and no traffic, one shard's growth to two left moved accounts unreadable for 13 to 15 s, and the
others for 3 to 5 s. That is three runs, polling over HTTP, with all six nodes on one busy 32-core machine and the new ones started as
`reshard` returned.
