# Shard 1 gives notice of firm-wide inputs

A shard that heard nothing from shard 1 had two known issues that pulled against each other. It stayed fresh for 10 s, or for as long as a cut-off node of shard 1 answered, although shard 1 might have applied a split or a rate.
And after 10 s it was stale although shard 1 was only down. Silence has both meanings, so no timeout mends both.

| Option | Verdict |
|---|---|
| Count only confirmed answers, for 2 s | Needed, but alone it makes every shard stale whenever shard 1 has no leader |
| Take a refused connection to mean that shard 1 is down | A firewall or a proxy refuses in the same way, and a machine that is off does not |
| A lease from shard 1 | It runs out during the very outage that it should cover |
| Shard 1 accepts an input only while every shard has journaled a notice that it may | Chosen, with the first |

The notice is a carried batch with no inputs. So it takes no journal position, and it inherits the outbox's order, retries, forks and numbering after a recovery. Shard 1's ledger refuses an input unless the opening has been delivered everywhere.
A check at the node alone would not do, since an input can reach the journal after a closing. A request to close names the last use that its sender saw, so it loses any race with an input or an opening that is journaled first.

The traffic grows with the number of shards, and not with its square: two batches to each shard for each burst of inputs, and, only while the notice is open, a question from each node every 400 ms.

## What it costs

- The first firm-wide input after 1.5 s of idleness waits for three more commits. A node renews the notice with one commit if it has not done so for 250 ms.
- While any shard is down, a firm-wide input changes nothing, where it used to apply in the others. Its call failed before too. `attest-down` restores the old behaviour until that shard has caught up.
- A firm that sends firm-wide inputs more often than every 1.5 s keeps the notice open, and its shards turn stale 2 s after shard 1 loses its leader.

## What needs no notice

A revocation can enter at any shard. A FIX gap is sent by no operator, and holding it back while one shard is down would leave all the others unflagged.

A node that starts while all of shard 1 is down is still stale, even with the notice closed. An operator may have attested that its shard was down.
