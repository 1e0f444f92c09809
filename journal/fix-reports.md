# What a FIX report means

## The problem

Sent to a healthy cluster, standard reports gave wrong figures with no flag. `55=CL|167=FUT|200=202703` bought the stock
CL. A put on a future bought the future. A tag after a Parties group vanished, so a bust booked its fill again. A yield
was booked as a price, and yen as dollars. A rejected report left its account looking clean.

## Reading the text

QuickFIX/J ends a group at the first tag that its dictionary knows to be outside it, so an unknown tag is filed under the
group before it. Searching the groups as well would have mended that case. It would not have mended a group that the
dictionary lacks, such as Parties in 4.2, where the parser stops at the first repeated tag.

FIX gives a group's members tags of their own: LegSymbol is not Symbol. So `Tags` keeps the fields as a flat list, and
finds one anywhere. It splits only the three groups that are read, by their first tag. A tag with two different values
is refused. A test shuffles fields, groups and a data field 200 times, and another damages 20,000 messages.

## Where terms are matched

In the ledger, matching would be replicated, and could check a fill that waits in suspense. But every report would carry
its terms into the journal, and the matching rules, which will change with each new venue, would each need a version. So
the gateway matches, and journals plain executions. The cost is that a fill for an undefined instrument is not checked
later, except for its currency, which is journaled beside it.

[fix-speed.md](fix-speed.md) says how the gateway keeps its copy of the definitions current.

Matching a future by its month of expiry was the first idea, and is wrong: crude oil for April expires in March. Names
come first. It survived as a fallback for a while, and booked contracts of other months with no flag. It is now deleted, as is the reverse
guess of a month from a date.

## Spreads

A summary does not say whether reports of its legs will follow.

| Option | Why not |
|---|---|
| Ignore summaries, as before | Loses the trades of a venue that sends nothing else |
| A setting for the session | The default is wrong for someone, silently; a broker's copy mixes venues |
| One identity from order, instrument, size, price and time | Two equal fills of one order become one |
| Remember the first form in the gateway | A restart between the two forms doubles the legs |

The first form is saved in the cluster, as a fill of quantity 0. That needs no new state, is dropped with its trade date,
and is shared by two sites' copies.

The other form was at first passed over unread. That lost legs that no summary covered, and busts that named the summary. Each leg is
now paired by its figures and saved as an alias of the booked one, and one with no pair flags its account. Pairing is in memory. Numbering equal
legs in the cluster would outlast a restart, but costs a look-up for each earlier equal leg; it was not built. Any fill with an OrderID
may be an unmarked leg, so the shard refuses one whose order is booked from summaries.

Saving something for every order's first fill can double a drop copy's inputs, so at first a restarted node read the copy of the last report instead.
That still doubled a leg if any other report had followed it, or once 50,000 later fills had pushed it out of memory. The first fill now gets an alias.
A fill of quantity 0 would have shown in `activity`, and would have waited in suspense beside its order's.

## Trade captures

Captures were first saved under TradeReportID, which names a message. A trade that was reported again was booked twice, and an ExecID that
equalled an old TradeReportID was dropped. They are now saved under ExecID. A cancel may give only the earlier TradeReportID, so that is
saved as an alias, in a namespace of its own. Without the alias, every such cancel would wait for an operator.

The shard can't tell a capture that version 2 saved from a trade whose ExecID happens to equal a new capture's TradeReportID. If their
times are equal too, the capture is rejected: calling it a repeat would drop one fill of a sweep.

## Gaps

A lost message names no account, so its doubt flagged nobody. The gateway could flag the accounts that it has seen, but gaps follow restarts,
when it has seen none. The shard knows them from the keys of its kept reports, and one firm-wide input raises or ends all their doubts.

## Busts with no date

A bust's date was taken from its own time, so one at 00:03 missed the trade of 23:58. Taking the latest date with that
ExecID is also wrong: ExecIDs come round daily, and a resent bust would undo the next day's trade. The trade must also
be older than the bust. Reports still on their way to the cluster count too.

CME's pages on trade cancels say that ExecRefID holds only the last nine characters of the ExecID. Nothing here has been
run against CME itself.

## Tying a spread's two forms

- A leg in the other form is paired with a booked one of the same instrument, quantity and price. It flags its account while it has no
  pair, as it does if the node restarts between the two forms.
- A leg is rejected if the other form has just booked its figures under another OrderID. That needs 442=2, and no restart in between: otherwise nothing ties the two, and both are booked.
- Legs should have 442=2. Since any fill of an order may be a leg that doesn't, the first is also saved under the name `fill of order ID`.
- A summary's legs are saved as `ExecID/1`, `ExecID/2` and so on. A bust or correction of the summary applies to them all, and is rejected
  unless all are booked or paired.
- A leg needs LegLastPx (637), LegSide (624), and LegLastQty (1418), LegRatioQty (623), or for a whole order LegQty (687).
- Side C reverses the legs. For Side 2, their prices must show whether they are as defined or as traded.
- A summary with no leg prices flags its account until a leg of its order is reported.
