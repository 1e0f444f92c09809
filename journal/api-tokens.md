# Revoking a token at three sites

## The problem

A token must stop working everywhere when it is revoked, but a node learns of that only through its journal. Three kinds
of node can be behind: one that is a few milliseconds late, one that has restarted from old files, and one that is cut
off. These options were reasoned through, and only the chosen one was built; nothing here needed timing.

| Option | Why not |
|---|---|
| A token file on each host | Sites disagree until someone has copied it, and nothing records the change |
| Signed tokens that expire | No revocation without a list, which is the same problem |
| Ask the leader at every call | A far round trip on each local read, and no stale reads at a cut-off site |
| The journal, trusting whatever a node has applied | A restarted node admits a revoked token until it has replayed the revocation |

## The choice

The journal, with a third answer beside yes and no: *this node can't tell*. It is reported as unavailable, so clients go
to another site, where "forbidden" would have made them give up.

- **A late node.** Issuing and revoking wait until every node that answers has applied the change. Without that, a secret
  could be refused at the far site just after it was printed.
- **A restarted node** can't tell until it has been current once.
- **A cut-off node** still allows reads. It applies in order, so all that it can show is older than any revocation that
  it lacks. Its gateway can read other shards live, so it first asks them about the token. It allows nothing else. Refusing fills in the replica was not enough: the HTTP gateway can forward them to
  another site under its own token, and ticks taken while cut off are relayed after the cut heals.

A name is never reused, and a revocation that comes first is remembered. Any input may be journaled twice and late, so
otherwise a delayed copy of an issue could bring a token back.

## What it costs

A node that is catching up refuses Prometheus's token, and looks down. With no leader at all after a cold start, only
`admin.token` can ask why. That token is therefore never issued, though the journal can revoke it.

## What using it showed

A token with only `fills` could not run `load fills`, which checks its file against the instruments. Any role may now
list those.

## At a node that is not serving

| A node that is | Treats an issued token so |
|---|---|
| Catching up, as after a restart | 503, or `UNAVAILABLE`, for every call. The Java client goes to another site |
| Cut off for more than a second | Reads only. Its own data is older than any revocation that it missed, and for an HTTP call it first asks every shard that it can reach |

`admin.token` works at a node that is not serving, for `status` and `attest`, unless that node has applied its revocation. After
a restart with no leader, that means that the revocation is in its latest snapshot.

## Tokens with no scope

A `fills` or `prices` token from 0.4.0 could write under any name for ever. Revoking all old tokens at the upgrade would also end those with only `read` or
`admin`, which a scope would not limit, so they stay. The end of the others follows from the shard's time and the recorded upgrade, and is not stored: a clock
that jumps a month ahead and is put right gives them back. It is judged at each journal entry, so an idle shard may admit one more call. The time is a gauge
and not a field of the token list, which 0.5.0's clients could not then have read.

## Tokens that are limited to some accounts

Any `read` token saw every client's positions, so no portal or single desk could be given one. The options were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Filter the gateway's replies | The Java client would bypass it, and a total or a cut list can't be filtered afterwards |
| Pass a predicate into every query of the ledger | The cheapest for a small scope, but each new query would have to remember it |
| The gateway opens a client under each caller's token | One check, but a thread and a connection to every node for each token |
| **One class in the node's session, `ScopedQueries`** | Chosen. It asks for the whole list, filters it, and then cuts and sums it. A kind of query that it does not list is forbidden |

A gateway calls with its node's authority, so it sends its caller's scope with each query. A scoped list costs what the firm-wide one with no limit costs. That has not been timed
at scale 1, and a predicate should be pushed down if portals poll long lists. Doubts are already pushed down, because the amount at stake is a sum whose parts are not returned.

A firm-wide token pays nothing for each fill: the check of accounts is inside the existing loop for tokens that are bound to sources.

Three things would have leaked through a plain filter of rows. A list's summary of reasons quotes other accounts' trades. An export of positions carries the shard's whole table of
book names. And the gateway shared a stream event between subscribers by its tag and length, so two scopes with one account each would have received the same account.

Expiry goes by each node's clock. The journal's time would be the same everywhere, but it stands still on an idle or cut-off shard, where the token would then read for ever.
No expiry is set by default, because a venue's token that ends unnoticed stops its fills.

## Whom an input or a query can affect

`Holder` used to check the names that an input has. One that names only a source, such as a gap, then passed for a token that is limited to accounts.

| Option | Verdict |
|---|---|
| Refuse the three kinds that were reported | The next kind would pass again |
| Allow such a token only inputs that name an account | Right today, but nothing would ask for the sources of a new kind |
| **`InputReach`: a switch with no default, from each kind to whom it can affect** | Chosen. `ScopedQueries` has the same for queries |

`ClientIsolationTest` checks the declarations against the ledger, on random journals with every kind. Its first form ran each journal with and without one client's inputs, and compared the others' whole answers. That showed what clients still share:

- Trade dates of over a week ago. A shard keeps the seven newest that anybody has used.
- The firm's refusals and doubts. It can't redefine what any client holds, and the flag for an action from before a join differed too.
- The times that were given to undated rows. Another account's fill with the very same time counts as undated too, and is flagged if its price suits the shares from before a split. `ActionOrderTest` has a test that is expected to fail.
  Keeping those times by account was rejected: the table holds 65,536, so one file for all accounts would push out its own rows, and lose true flags.

## A node's own rights

A node's certificate still has every role. Its gateway sends all callers' inputs in its own name, so narrowing that takes three changes, and none was built:

1. A client for each administrator's token at the gateway. Nodes could insist on it only once every shard has left version 6.
2. Carried batches that are tied to the shard in the sender's certificate. Otherwise a node could carry itself a new token.
3. Another credential for dialled FIX sessions, which have no token and book into every shard.

Even then a host of shard 1 could lead that shard and journal what it likes, and any node could read and book for every account.
