# Recoveries, dismissals and trade dates

[trade-dates.md](../trade-dates.md) covers the evening trade that a statement erased, and the overnight buyer who was paid a dividend.

## A recovery ended although something was still lost

Version 7 compared the shards before it let a recovery end. That can't see an account's terms, a price set by hand, or anything that every shard has lost.
Comparing more values would not help a cluster of one shard, so version 8 asks for evidence.

| Restored state | Evidence | Test |
|---|---|---|
| Positions and cash | A statement with cash whose cut-off is after the recovery | `RestoredStateTest` |
| An account's terms | Each term, stated as of a time after the recovery. A row with one term must not vouch for the others | `RestoredStateTest` |
| A price set by hand, or an override | It is sent again. A repeat counts, because a closing price keeps its own time | `RestoredStateTest`, `TwinAccountsTest` |
| An option that is first defined while shard 1 is being recovered | An adjustment or a confirmation, if its stock has had an adjusting action since the loss | `OptionLostByEveryShardTest` |

The first design flagged accounts when the recovery began. They are now flagged when it is dismissed. That covers accounts which were defined in between, and
a recovery that began under version 7, and it needs no stored time. All accounts share one doubt for each kind of evidence, so flagging a shard costs one bit for each account.

An operator who resends an old price and forgets a later one still vouches for the old one. The shard has no trace of the later price.

## A token that was issued after the backup stayed valid

The recovered shard revoked the tokens that it knew, by name. Now the first batch after a recovery ends every token in the shard that takes it.
The first guess was that the batch's number alone could say so. But a shard that was recovered under version 7 and had no token to revoke may send its first batch weeks later, and
that would end every token. So a shard other than shard 1 must also include a marker. `RecoveredBatchesTest` has the case of the lost token.

## A recovered shard never got back a listing that had lost its name

Shard 1 called the resent definition superseded, and did not carry it. It now carries it as a `SupersededDefinition`, which only a shard that is being recovered and has never had that name applies.
The first attempt left the option flagged `late_split`, because its definition arrived after the split's time. It now counts from the row's own time.
`RecoveredNamesTest` has a merger, a reused ticker and an option's symbol.

`TwinAccountsTest` ran 3,000 new seeds under both version 7 and version 8 (`-Dtwins.first=100000 -Dtwins.seeds=3000`). The same eight seeds failed under both.
In seven, the recovery could not end because the shards differed in an option. In seed 101296 it could end although the marks differed twofold: both shards had an override of 96, one from before a split and one from after it.
The shards now compare the mark that an override gives. That seed now fails like the other seven, with a recovery that stays open until the operator sends the value anew or excepts the instrument.

## A held dismissal ended a later gap

A row that dismisses a gap now needs `stated_at`. A position was considered, as for an account's doubt, but a gap has a different one in each shard, and a recovery has none.
`LateDismissalTest` has the case.

## Cash with no purpose missed its flag behind 1,024 postings

Flagging whenever the search for a bust was cut short would flag a busy account for every unpaid dividend in the firm. Instead, each account keeps the spans between its trades and their
amendments apart from the postings: 64 by instrument, and the older ones merged. `MoneyByFieldsTest` has the case under both versions.

## Review

A model reviewed these changes. [trade-dates.md](../trade-dates.md#review) has its findings on trade dates. It found two tokens that outlived a recovery of a shard other than shard 1, and `RecoveredBatchesTest` has both.

- The marker followed the revocations. With 1,024 tokens or more it fell into the second batch, where it ended nothing. It now goes first.
- A token that was issued during the outage was still in shard 1's outbox. Shard 1 ended it, and the recovered shard then took it as new. Shard 1 now carries its revocation.

Every token ends before the batch is judged for missed revocations, so a recovery under version 8 opens no gap for them.
Two of the seeds of `TwinAccountsTest` that leave a recovery open are now marked `@ExpectedToFail`, and the README lists the fault.
