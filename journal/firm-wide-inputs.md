# One order for firm-wide inputs

Terms, corporate actions and tokens concern every shard, and shards share no journal. In release 0.1.0, shards could disagree for good on a
rate or a split, and the late copy of a call could undo a later change. [The manual](../docs/firm-wide-inputs.md) says what a user sees. This is how it works, and why.

## Shard 1 decides, and carries

1. The client sends such inputs to shard 1, whose journal is their order and decides each outcome.
2. What is `saved` or `duplicate` enters that shard's outbox in numbered batches. What is `refused` or a `conflict` changes no
   shard.
3. Shard 1's leader sends the batches to each other shard, which journals each once, by its number. This goes on through
   failovers and restarts, whatever becomes of the sender.
4. The client is acknowledged once every shard has the batch, with a token that covers them all.

| Exception | Why |
|---|---|
| A revocation enters at every shard that is up, and each carries it to the others | It is final in any order, and must not wait for shard 1 |
| A `SettledRange` is sent by the client to each shard | It only saves memory |
| So is a FIX session's sign of life | It must be new when it arrives |
| A feed's ticks reach each shard by its own [epochs](../docs/prices.md) | Freshness must not depend on another shard |

Each node asks shard 1 what it has accepted, as it starts and then about once a second. Answers that use an instrument named
in a batch that it lacks are `stale`, with the reason `shard_behind`: at once on starting, and otherwise once the batch has
been known for a second. A starting node is not ready until it has what the other shards told it of, for two seconds at most.

## The same result in every shard

A shard never turns down a carried input because of its own fills, numbers, suspense or clock.

- A split takes effect at each shard by that shard's time. Shard 1 tells the others which have taken effect before its next
  input, so a new option, a vector or a settlement price means the same shares everywhere.
- Where a shard can't get a [late split](../docs/corporate-actions.md#a-split-that-comes-late) right, it applies it and flags the holders.
- A repeat is carried too, and a split's repeat has the original's time. So loading the files again brings together shards that disagree.

## Stamps against late copies

Before it sends such an input, the client takes a stamp from the shard's journal. The shard keeps the stamp under which each
of those was last set, and turns down a smaller one. Callers' clocks play no part.

| Case | What happens |
|---|---|
| The copy was stamped before the later call | It changes nothing |
| An HTTP caller has closed its connection by the time that the stamp comes | Nothing is sent |
| The stamp took over 500 ms, counting any pause of the node in which the request may have waited | A fresh one is dated back to the start of the call. If that loses, the call fails as unavailable and changes nothing |
| Two callers change one instrument at once | Both apply, in some order |
| An HTTP price or confirmation, which is dated when it is read, comes from a caller that has gone or just after a pause of a second | 503, and nothing is sent |
