# Spreads and the fields of fills

Each problem here was shown by a test that failed on the release before it was fixed.

## Fields that restate a fill

`RestatedFiguresTest` had 48 of its first 68 cases fail. The manual listed only the fields of FIX 4.2 and 4.4, but venues send later ones in those sessions.
`FieldListsTest` now also reads the dictionary of FIX 5.0 SP2, and requires each of its amounts, prices, currencies and quantities to be listed. That would not have found SideLastQty, whose type there is an integer.
Four fields from later extension packs are checked too. Tags 1596 and 1597 were confirmed in QuickFIX's documentation, and the review confirmed 1852, 40217 and ExecTypes M and N in published dictionaries.

- **SideLastQty** is booked, since it is exact. That made a new trap: two sides of one account with 500 each have one identity, so the second would pass for a repeat. Such a capture is rejected.
- **UnderlyingLastQty** can only be flagged, because no field gives the side of the underlying's trade.
- **An unknown ExecType with no LastQty** is still rejected, and only L, M and N are passed over. A venue's own code may be a bust, and the fast path's cache of forms does not know whether a report has a quantity.

## Charges that are stated as rates

A fraction may be at most 2%. The same bound fails for a charge per unit, because 0.65 a contract is 65% of an option that costs 0.01. So that bound is 2% of the greater of price and strike, and never under 0.10 points.
A comparable NetMoney overrules both. The currency of a charge per unit is not converted, so one in a much weaker currency than the instrument's can be flagged falsely.

The fast path multiplied a charge per unit without knowing the instrument. It now keeps the multiplier of each contract that has had such a charge, and leaves anything near the bound to the general reader. Other fills pay nothing for this.

## A month's option

The Thursday was admitted in every month, in case of a holiday. Only Good Friday and Juneteenth close the US exchanges on a third Friday, and both can be computed.
For another market's holiday, the fill waits in suspense and is flagged.

## Currency pairs

| Option | Result |
|---|---|
| Keep the alias, and invert at every interface | Not done. Ticks and fills are resolved to ids before they are journaled, so each path would need the name as it was sent, and nodes of two releases would disagree |
| Refuse the name for a currency | Done. A tick or a fill under it is then an unknown name, which is stale or flagged |
| Restate a FIX report before it is read | Done. Busts, corrections and captures then need no rules of their own |

The inverse of a rate is rounded to 8 decimals, like any price. For the yen that is up to 0.75 dollars in a million.
A restated report may have its side reversed, and at a rate of exactly 1 it would have taught the fast path that reversed side for stocks too. The fast path now learns nothing from a currency's report.

## Legs and their summary

Matching by the second let an outright trade hide a missing leg. A key now ties them, and matching by time is a declared setting. The declaration says "by key" and not "by time", so that
a session which asks for time is not flagged between the start of version 8 and its new declaration. The key from `spread_tag` includes its tag: a counter in tag 527 could otherwise equal another order's OrderID, and merge their charges.

The model venue of `AnyVenueTest` declares tag 527 or time when its legs have OrderIDs of their own. With the tag it loses its excuse for charges in both forms.

A row of a file still counts for any summary of its second, since loading one is how an operator supplies a missing leg. Two false flags remain: a summary whose legs' charges exceed its proceeds, and a correction that leaves out its NetMoney.

## A fill's price

Using the tick's bound alone failed in three ways, each of which has a test in `FillsAndMaxMoveTest`.

- After a fall of 35%, a fill from a second before is 54% above the mark. So a fill is also compared with the trusted mark of 30 to 60 s before.
- A fill can precede the tick of a gap. Holding its flag back, as for options, would leave a misprint unflagged for half a second. So it is flagged at once, and that tick ends the flag.
- A `max_move` of 1 or more would admit a price of zero. So the old bound of twofold still applies too. It is the only one for an opening's price, which may be days old.

A late split seemed to stop clearing a fill's flag. The split was not at fault: that test's earlier fill was at 50.5 with the mark at 100, which is now rightly suspect by itself.

## Text identities

An execution that may have been saved under a dropped trade date is refused and flagged, where it used to be booked and flagged. A new trade that is seven trade dates late must then be sent as a numbered fill.
The limit of sources for one ExecID fell from 256 to 32, and the worst case from over 200 reads to under 50.

## A hub's resend

Leaving the whole header out of a message's fingerprint would change every saved bookmark, and open a gap in each session at the upgrade. Only the fields that a hub stamps again are left out.

## Review

A model that had not written these fixes read them, and tried about fifty more reports in currency pairs.

- **A pair with any suffix was restated as spot.** `USD/CAD 3M` and `USDCAD-MAR27` used to wait in suspense, and were now booked as cash with no flag. Only the suffixes that mean spot are restated now.
- **A correction with no Symbol was booked at its raw rate.** For `USD/CHF` at 0.95 that is within `max_move` of the true price, so nothing flagged it. It is now rejected if its price and its trade's are on opposite sides of parity. One that arrives before its trade is still judged only by `max_move`.
- **An honest fill in a stock that had gapped kept its flag,** unless a feed's tick came within half a second. A delayed feed, or a day's fills loaded before its closing prices, left every trader to be dismissed by hand, where the twofold bound had flagged none.
  The fill is now judged again by the first price from its own time or later. Later prices do not count, or any misprint would be excused once the market happened to reach it. The reference in `RandomJournalTest` had never exercised the early fills, and now does.
- **The rounding of an inverse rate** is worse for a currency with a smaller unit than the yen: a million dollars of rupiah came out 12.33 short. An exact amount needs a price with more decimals, or a field for the rest, so this is a known issue with a test that is expected to fail.

The three cases that end in a flag were left so. A fraction of 25 may mean percent, basis points or an amount; Friday's option is not defined; and no field gives the side of the trade in UnderlyingLastQty.

The changed tests are as strict as before. Those that used a commission of 10% now use 2% with the same cases, and those that tied legs by time still run under that setting.
