# Upgrades, stock futures and the past before a merger

All of these were known from the README's list or from a script that follows a public report. The rule about peers has [its own page](../only-the-last-release-as-a-peer.md).

## State from before version 7

**Problem.** Version 6 left a dividend behind at some renames, missed one of two mergers for a late fill, and let a late-defined option keep its old terms.
Release 0.5.0 did not record whether an opening had ended, and 0.4.0 did not record a refused action. All five errors stayed in the stored state with no flag, and six tests were expected to fail.

**Options.** The errors can't be mended, because the inputs that would show them are no longer kept. They can't be singled out either, for the same reason.
So version 8 flags everything that could hold one, once, and asks for the evidence that would show it (`StateBeforeVersion7`):

- A statement with cash checks an account. One that version 7 has booked already counts.
- A statement does not show an option's terms, so an old option on a stock with an adjusting action owes them.
- It does not show an unpaid dividend either. Asking every account for a statement from after the pay date would flag a whole firm for weeks, and the ledger's thread does not know who holds a stock.
  So that doubt is on the stock, where it reaches only those who have held it.

**A wrong guess.** We first looked for the joins among the former names. A rename onto a defined name leaves none, and that is the very case. The search now goes by the instruments that have lost their id.

**Cost.** A sound old option is flagged too, until it is confirmed. Six ledger tests and the FIX tests of earlier upgrades now stop at version 7, where their outcome is as before.

## Futures on a stock

**Problem.** After a split of 6 for 5, an account that was long 5,000 shares and short 50 futures showed equity of 300,000 for 200,000, with no flag. No input could state the new contract size.

**Options.** Converting the future by the split's ratio would be a guess: some exchanges change the size, some give more contracts, and most round the new price. So a future owes terms after every split, and after whatever else adjusts options.

A future's cost is in cash, so a special dividend needs more than a multiplier: the price falls and the holder is made whole. One stated price would not do, since the cash would then depend on our last tick, which is not the settlement price.
At a last tick of 120.30 and a settlement of 120, each contract of 100 would be 30 out for good. A row therefore states both prices, and their difference becomes part of the conversion (`Ratio.priceCut`).
Late fills, late ticks and statements then go through the code that splits already use. `StockFuturesTest` shuffles six inputs in twelve orders.

**Still open.** An exchange that gives more contracts needs a fill for each holder. A statement or an opening in the new terms that comes before the adjustment flags the holders, and is not put right.

## The past before a merger

**Problem.** An export from before a merger had wrong rows, marked `inexact_past`, and a statement read a once-renamed target as its buyer. A merger refiles the target's fills and names under the buyer.

| Option | Why not |
|---|---|
| Answer from a replay that stops just before the merger | It lacks every late input since, with no sign of that |
| Replay to the present and leave the merger out | Later inputs then intern other names, and batches refer to names by id |
| Store each lot's origin | It changes the path of a fill, and does nothing for mergers that have happened |

**What we do.** The node replays to both sides of each merger, and adds the difference to the present result (`UnmergedInventory`). If the account's past is the same now as just after the merger, the result is exact and loses its mark.
Otherwise it has the late inputs and keeps the mark. The ledger does not record a merger's position, so `MergerSearch` bisects the snapshots for it. No replay runs unless an account is marked and a merger has come since the cut-off.

**What failed.** The first form kept the mark after any dividend of the buyer, because the old undoing never took that dividend back from the merged shares. That was a further error in the marked rows, and is mended.

## Review

A second model read these changes, and tried long and short holders through a split and a special dividend, with late fills and busts, in 25 orders each. All figures were right. It mended these faults, each with a test that failed first:

- A special dividend that is too small to adjust options did not flag a future that was defined late, or one from version 7.
- An option on a stock future was not flagged for the stock's actions if it was defined late, nor for a trade from before a split.
- The manual left out that extra contracts, sent as a fill at 0, raise `suspect_fill`.

It also found [a bug of the rolling upgrade](../record-of-version-8.md#a-bug-of-the-rolling-upgrade). It read `UnmergedInventory` and found no fault, but tried no further inputs there.

| Code for old peers | Outcome |
|---|---|
| The Python client's second read | Deleted. Only nodes before version 7 needed it |
| The Java client's stripping of fields | Kept, since nodes of version 7 can't read version 8's. Its test had been deleted, and is back |
| `takesDropCopyColumns` | Still there. It serves no peer, but the FIX tests of earlier upgrades write their old state through it, and version 7's clients read the field |

The ledger and FIX tests that now stop at version 7 assert what they did before. They no longer show that outcome under version 8, where every such account is `unverified`.
