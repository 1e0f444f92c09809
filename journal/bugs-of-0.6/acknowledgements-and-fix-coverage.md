# Acknowledgements, FIX coverage and an opening's dividends

The first four problems share a cause: the product took something as proved when it had only failed to see the opposite. Each fix is a rule of version 8.

## A fill that was not booked was acknowledged as a duplicate

This was a known issue with three expected failures. A numbered input was a `duplicate` when it had its original's figures and another time, when the original had left the
fill index, or when only 32 bits of the original's fingerprint were kept. A sender reads `duplicate` as "booked".

All three are now a `conflict`, and so is the provisional verdict that waits for the fill index. The reason begins `possible copy:`, so that a sender can tell it from other figures and does not renumber a true copy.

The cost is that no resend of what 0.4.0 saved is quiet any more. We still let 32 bits check a bust against its fill. The alternative refuses every bust of an old fill, to prevent one wrong bust in four billion misstated ones.
The first version of the fix missed a bust that still waits for its fill. `UpgradeIT` found that.

## A rejected report with no account flagged nobody

A script with three real nodes showed a shortfall of 40,000 as zero, with no flag. The doubt was filed under the empty account name, in one shard.

| Option | Why not, or why |
|---|---|
| One gap for each report | A venue that never sends tag 1 fills the 64 gaps at once, and the overflow flags every account of the firm |
| A new kind of input for every shard | A session would wait for the end of a rolling upgrade |
| A `SourceGap` that carries the report in a dispensable field | Chosen. Under version 7 it is a plain gap. Under version 8 each shard files the report as before, and keeps one gap open for the source while any is left |

A booking reaches only its account's shard. At first the others needed a dismissal, and the review below changed that.
A rejected bust that names its trade opens no gap, because the search for that trade already flags its holder.

## Brokers behind a hub shared one space of ExecIDs

A script showed one broker's trade taken for a repeat of another's, and a bust that undid the wrong trade. With `source_tag`, the tag's value extends the source, which separates ExecIDs, OrderIDs and TradeIDs at once.
The tag is part of the cached reader's form, so a plain fill is still read without objects. The shards map an extended source back to its session for gaps, lists of accounts and spreads.

Without the setting, a change of tag 115 opens a gap. A check in the node alone would miss a second broker that first comes after a failover, so the session's progress carries the latest value and a count of changes, and the shards compare them.
The flag therefore follows the report by up to a second. We flag each change rather than each new value, or one dismissal would hide all later collisions.

A Logon with 464=Y is refused, whichever side dials. A cluster that is being certified needs such Logons, so a session can say `test_session`.

## A first Logon and a second copy were trusted

A first Logon numbered 1 is the same message whether or not the venue discarded reports before it, so only a stated fact can separate the two. `trades_from` is that fact, and `fix-session` writes the present time by default.
A hand-written section with `hours = "none"` and no `trades_from` keeps the old meaning. Flagging it would flag the first Logon of every such session, at whatever time it came, and that form is used by most test rigs. This remains a known issue.

A second copy now stands in only after a comparison with trades in it has matched. Two details were not in the first plan:

- The comparison counted only the fills that a session was the first to save. A copy that is always the faster one leaves the other nothing to save, and would never have been proved. Repeats now count too, if the copy saved at least as many.
- Leaving busts out of the tallies would have stopped the detection of a copy that omits busts. They are counted apart instead.

`AnyVenueTest` needed no new excuse. Its sessions state `first-logon`.

## An opening's dividend was worked out once

A statement sets an account's cash to its own balance plus the dividends that are unpaid. So once an account has had a statement, any change in what is unpaid must change its cash by as much.
One effect, `ReworkedAccruals`, now does that for a late split and a late pay date, and a dismissed trade does the same. An account also notes a statement that has its opening's cut-off.

An accrual still does not keep its quantity. A split rescales it, which is exact unless the account has a dismissed trade between the ex time and the split. Such an account is flagged `dividend_on_old_shares`.
An account whose statement is held back gets no cash, since running that statement again sets it.

`AnyOrderTest` ran 1,000 seeds from 9,100,000, ordinary and wide, with dated amendments. Two ordinary seeds failed, in ways that these rules do not touch. In 9100049 an opening's long and short lots cancel, and the model expects
a flag on figures that are right. In 9100466 a refused adjustment after a large regular dividend flags nobody. `TwinAccountsTest` ran 1,500 seeds from the same number, and 9100609 failed under both versions 7 and 8.

## Review

A model that had not written these changes read them and tried other inputs. It found three faults, each shown by a test that failed first.

| Fault | Fix |
|---|---|
| A leader fits each input to the version that it has applied, so a tally without its count of busts could follow the activation of version 8. The next tally then looked like a run of missing trades, and the copy stood in for nobody until it reconnected | A tally says whether it has those counts, and version 8 ignores one that does not |
| A late split left an opening's dividend wrong in the cash if a statement of positions alone was under way. Running that statement again sets no cash | Only an unfinished statement with cash holds the change back |
| A resharding dropped the reports with no account from every shard but one. Booking a later report then ended the gap there, with the earlier one still missing | Every shard keeps them |

A booking now ends the gap `rejected-SOURCE` in every shard. While a shard has such reports, its leader asks the others twice a second which of them they have closed, and journals the answer.
Asking whether the other shard has a trade with that ExecID would have needed no new query, but another trade can have the same ExecID. A message from the gateway that booked the trade would be lost with that gateway.
A dismissal by position goes to the shard of the empty account name, so `doubts` lists only that shard's copies. The other copies' positions could have named a different report there.

We kept the trust in a first Logon for a hand-written `hours = "none"` with no `trades_from`. Such a counterparty is declared to log on when it has something to report, and the files of 0.6.0 can't have the new key.
The default of `fix-session` is the cautious one, and with `none` or `always` it flags nearly every first Logon. The command now says so, and names the setting that avoids it.

The resend of a dated input is still a `duplicate`. The Python client refuses undated rows, and the benchmark dates all of its own. An undated resend flagged its account before, and only its outcome has changed.
The simulator's judge is as strict as it was: it takes a possible copy only where it took a doubted duplicate, and still requires that fill in every later answer.

Seed 9100049 was the model's mistake. The ledger goes by an opening's net quantity, so lots that cancel out accrue nothing, and the first statement ends their flag. The model now expects that.
Seed 73100173, which the build does not run, still fails. A trade that is dismissed after a statement shows a short position at the ex time, and the ledger now charges its dividend, under the flag `dividend_in_opening`.
The model still counts on the opening's quantity there, and has yet to learn of such dismissals.

With each of these rules switched off, the main tests of each failed.
