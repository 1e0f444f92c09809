# Symbols, dividends and deliveries

## The problem

Each of these had to be booked as several other inputs, and each way of doing that gave a wrong answer. After a change of symbol
a client who had sold out under the new name showed equity of 100,000 for 20,000. An assignment booked as a cash expiry and a
fill at the strike counted its loss twice. A cash merger was refused. A change of one term reset the others to their defaults.

The options below were weighed by their failures, and not timed.

## A change of symbol

| Option | Verdict |
|---|---|
| Define a new instrument, and move every position to it | Searches every account. Late fills, busts and feeds that still use the old name land on an empty instrument |
| Rewrite the name in the table | The old name then waits in suspense for ever, and a resent fill looks like a conflict |
| Any number of spellings point to one instrument, and one is its symbol | Chosen. No position moves, and a fill costs one more array read |

A repeat is compared by its spelling and not by what that means, so a file sent again after the change is still a duplicate. The
first option is still needed when the new name was defined separately before anyone told us of the change, and is then used.

## A dividend

Paying whoever holds the stock when the input arrives is wrong for every fill that is late, and for an input that is. So a
dividend is a fact about a time: holders are paid on what they hold now, less the recent fills dated after the ex time, and any
later trade dated before it takes its own share. The result is the same in any order, as with splits, whose ring of recent fills
it shares.

With the mark left alone, equity would count the dividend twice from the ex time until the market opened, which hides a
shortfall for a long and makes one for a short. So the mark falls by the amount, as a tick dated just after the last.

## A delivery

It is two trades: the option at no price, and the underlying at the strike. A trade in a settled option is already settled at once,
so if the cash expiry came first, the first trade takes that cash back with no code of its own. The clearing house's two files
can then be loaded in either order.

## A stock merger

A merger is a split of the target and a change of its symbol to the buyer's. At first the target's id went on, as in any change of symbol.
That was refused once the buyer had paid a dividend. Worse, where it was accepted the buyer's holders got the target's rates, and a late fill of
the buyer was converted by the target's ratio. Now the buyer goes on, and the target's id remains for trades dated before the merger.

The target's name had to stay an alias, since old option rows name it as their underlying. But a plain alias let the next day's files give the
buyer the target's price and terms, so those two kinds of input are passed over under that name.

## Asking every shard

Shard 1 decides firm-wide inputs, but can't know whether another shard holds an instrument.

| Option | Verdict |
|---|---|
| Each shard refuses for itself | Shards then disagree on the terms for good, which is the fault that one order was built to end |
| Never allow a new multiplier, kind or currency | A typing mistake in something that nobody holds could never be mended |
| Two phases, with fills of the instrument held meanwhile | Exact, but one shard's fills would then wait on another shard |
| Ask first, with no lock | Chosen. It misses only an instrument's first fill within that one round trip |

## A late action of the buyer

Seed -34412 of `AnyOrderTest` ended with an unflagged position of -136 shares for -150. AAA had become AAAN and then bought CCC. CCC's row arrived first and was
taken for a plain change of symbol, so AAA's row was taken for a merger into CCC. CCC's ratio arrived last, and converted the shares of both.

A split or dividend from before a merger is refused, so the cause was the merger's time. It was trusted in three cases where it was not known:

| Case | From version 6 |
|---|---|
| A row with no `effective` is dated by the target's latest split, which may be an ordinary one if the target has had a price since | An action from before the row's arrival is booked, and flags all who have held the stock |
| The buyer got its symbol after the row's time, so the earlier row may have been the merger | The same |
| The buyer is later joined to another of its own names, and its id is dropped with the times of its mergers | The surviving id inherits those times |

Refusing these actions was rejected: most are true, and booking them leaves the operator only a confirmation to send. Mergers from before the upgrade did not record
whether their time was stated, so they count as having arrived at the upgrade. Shares from a spin-off, an exercise or an assignment were already right, because they are
trades with their own times. `LateActionOfBuyerTest` covers each case.

Those tests found a second cause. A split that was announced in advance took effect only at the next price or fill. If the merger came first, as it can
while prices are interrupted, the split converted the merged shares too: 105 for 100. A merger now first applies both stocks' splits whose time has come.

## A merger into a buyer that was never defined

A row with no `type` whose new symbol is undefined looks exactly like a change of symbol, so the buyer's earlier dividend was paid to the target's holders.

| Option | Verdict |
|---|---|
| Require `type` on every row | Refuses every ordinary file of symbol changes that worked before |
| Flag any late action from before the row | Flags a reverse split that is loaded just after its own change of symbol, which is common |
| Count the row as a join of two stocks once an earlier split, dividend or trade uses the new symbol | Chosen. An input under the old symbol has the same meaning in both readings |

## Two more orders that new seeds found

| Seed | Cause | Rule now |
|---|---|---|
| -905916 | A statement from after the pay date was taken to include all of a late dividend. It could not include the part on shares that a later correction had added | The dividend is paid on each bust or correction since the statement or opening. If a split or a merger lies between, the account is flagged |
| -901441 | A late merger flagged those who held the target's options at that moment. This position was still in suspense, so it was missed | The options themselves owe terms for each of the buyer's actions since the merger |

In the second week the adjustment for the buyer's dividend had also been refused, because its option did not have that name yet. Splits and dividends under unknown names were remembered, and
adjustments were not. They are now, and flag the holders once the name means an option.
