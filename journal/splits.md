# Splits

## The problem

A split must leave equity alone, and must give the same accounts whatever order fills and ticks arrive in. Multiplying
quantities is easy. Three things are not:

- **Fractions are not additive.** At 1 for 10, 105 shares and a late fill of 5 are 11 new shares. Converted apart they are 10.
- **Prices have 8 decimals.** 100 shares at 100 are 700 at 14.28571428, which is 9,999.999996, and equity rounds down.
- **`effective` defaults to now,** which on a busy shard is already behind some fills when the split arrives.

Only the chosen design was built. The others below were dropped on worked examples, not on measurements.

## Fractions

| Option | Why not |
|---|---|
| Convert each late fill by itself | The 105 + 5 example |
| Round down, and keep each lot's remainder | Less state, but a short of 5 shares becomes a short of 1 new share, twice the exposure |
| Fractional quantities | Changes every sum in the engine for a rare event, and brokers pay cash |
| Keep what each lot held before each split (chosen) | |

With that number kept, the split's cash is a function of it and of the last old price, and an account always holds exactly the
function's value. A late fill changes one argument, a late tick the other, and the account gets the difference. Order then
can't matter. The numbers live in the account's own bytes, so snapshots and the state hash needed no new machinery.

## The eighth decimal

My first plan was to put the 0.000004 in cash for good. Working the next tick by hand showed the flaw: at 15 the long has
10,500.000004, and the short has -10,500.000004, which rounds down to -10,500.01, for ever. Rounding the mark the other way
moves the error to the long. So cash covers the cut only while the mark is the converted one, and the first tick in the new
shares takes it back. That is one more argument to the same function, and it costs a second pass over the holders.

The requirement gets no such help. I expected 500.00 in a test of 30 shares at 33.33333333 and a rate of 50%, and got 500.01,
which is what the rules say: a charge per unit rounds up. The test was changed, not the engine.

## Late splits

Refusing any split that is behind a fill needs only a time for each instrument. But it would refuse the default case for every
liquid stock, and on some shards only, which leaves those shards valuing old quantities at new prices. So the apply thread keeps its
latest 524,288 fills, 1.3 s of the peak and all day on a small book. A late split takes out those in the new shares,
converts, and books them again. Beyond that window it is refused by name, and shards can still differ.

This is the one cost on the fill path. The apply thread alone, with effects that do nothing, in thread CPU time, 12 rounds of 3 million
fills each way on a machine at three times its capacity:

| | Median, ns a fill | Range |
|---|---|---|
| Without the list | 123 | 80 to 184 |
| With it | 144 | 74 to 208 |

The difference is inside the noise. Those runs allocated every page anew, 19 MB/s at the peak; pages are now reused.

## When it takes effect

Since inputs count by their own times, any position near the effective time will do, so the first epoch, tick or fill that
shows the time has come is used. Ticks can't be dated in the future, but fills can, and one misdated fill would bring
tomorrow's split forward for the whole shard: equity would hold, but seven times the shares pay seven times the floor on short
stock. A fill more than a second early therefore waits in suspense.

The price desk knows nothing of splits but the time at which it must cut an epoch. It compares ticks with the ledger's
latest tick as it came, and the converted mark is kept beside that. Overrides and settlement prices use the same place.

## Old files

Terms carry no date, so the original `instruments` file would put the old strike back. Refusing it would break "loading a file
again doubles nothing", and ignoring strikes after a split would make a wrong one permanent. The ledger instead recognises the
figures that a split replaced, and converts them. It can't recognise a vector that was already superseded before the split.

## What a split leaves unchanged, and what it costs

Equity does not move, in any decimal. 100 shares at 100 become 700 at 14.28571428, and cash holds the missing 0.000004
until the first tick in the new shares. The requirement can move: rules such as the 5.00 floor on short stock are per
share, and a charge per share rounds up, which can add a cent. An option that is valued at its
[floor](../docs/margin-rules.md#the-value-of-an-option) follows the converted mark, and so can move in the last decimals.

A split or a batch of expiries searches every account once, which takes longer the more hold it. Accounts keep about
10 bytes for each lot and split, for good.

Feeds are conflated: a tick that a later one replaces before an epoch is cut never reaches the journal, and can't price fractions.

## Evidence

`SplitOrderTest` plays 120 random days with up to three splits, in time order and shuffled, through snapshots and different
partition counts, and compares every lot, balance and term. Its baseline is the same ledger in time order, so it shows only that
order does not matter. That the figures are right rests on the worked cases in `SplitTest`, and on the check that no split
changes unrounded equity.
