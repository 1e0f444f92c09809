# Arithmetic

**Decision.** Per-unit figures are longs with 8 decimals. A total is a long plus a `BigInteger` that takes whatever is
spilled from it. Whole lists are added with no checks, once a bound has shown that they cannot wrap. The reference
calculation uses `BigDecimal` throughout.

## The problem

Replicas, and a recomputation months later, must agree to the last digit, whatever order they added things in. That
rules out floating point for any amount. A long at 8 decimals ends at 92 billion, which a large account can pass, and a
yen balance passes easily. One fill at the limits costs 10^36 hundred-millionths, and nothing limits the number of
fills, so no fixed width is enough. Yet an epoch makes about a million updates in each partition.

## Options

| Option | Result |
|---|---|
| `BigDecimal` everywhere | 0.7 to 0.95 us a lot: 1.7 to 2.3 s for 2.4 million, on a shared machine. Right for the reference, hundreds of times too slow for an epoch |
| 128-bit sums (`c8fe880`) | Exact to 10^30, with a second multiplication and a carry for each product. It still needed a wider path for cash and classes, so there were three widths. It went with the engine that used it ([revaluation](revaluation.md)); I never timed it alone |
| An overflow check on each update | Not built. It adds branches to a loop of two additions, and a failure half way along a list must be undone |
| **Longs, a bound for each list, and spilling** | Under 2 ns an update, and two widths |

## How it works

**Formulas.** Rate x price can reach 10^25, so `Rules` splits the price into whole and fractional parts and multiplies
each. No result passes about 10^17. Each per-unit figure is rounded once, before it is multiplied by units, so a total
is a plain sum of integers and a delta is exact. The engine and the reference share the formulas, so comparing those two
cannot catch a wrong one. `RulesTest` checks them against `BigDecimal` up to the limits, and against worked figures.

**Totals.** Before a list is walked, its largest quantity times the largest change is reserved from a budget of 2^60.
When the budget runs out, every total above 2^62 is spilled and the budget starts again. A list too large to reserve
takes a checked loop. So an account above 46 billion is updated by the same loop as any other, and only its answer is
put together in `BigDecimal`.

**Outsized positions.** A quantity is packed into 41 bits, and a class's option sums into 64. A position that does not
fit is set aside with the rest of its underlying's family, which the reference then values. My first plan sent the whole
account to the reference. Then one mistyped quantity would have made every answer for the largest account cost a
quarter of a second, so only the family goes, and it comes back when a later fill makes it fit.

**Currencies.** Each currency is summed exactly. Conversion gives 16 decimals and the add-on 24, all kept, and the
rounding to cents comes last. Rounding each currency first would be cheaper, but would lose up to a cent for each.

**Doubles** appear only in guards and in deciding what can be skipped, with a margin on the safe side. They never reach
an amount, so replicas that take different paths still agree.

## What the rules left open

| Case | Choice |
|---|---|
| A rate on a negative mark (an option on a future, or a future that becomes a stock) | Zero: a charge is never a credit |
| A stock's gain at a point | P x fifths x move, rounded once |
| A position in an `fx` instrument | Charged like a bond |
| Options on one underlying in two currencies | Two classes |
| Whether a long option depends on its underlying's feed | Yes, always: it errs toward stale, and a fill cannot flip it |

## Evidence

`BookEqualsReferenceTest` runs over a thousand seeded days of fills, ticks, splits and changes of terms. It compares
values, feed masks, stored bytes and each sweep's crossings with brute force, with up to 40% of the numbers drawn from
the whole range of the limits. It passed on its first run, which proved little, so I planted 13 bugs in the guards and
shortcuts. It caught 11. The two that it missed were real holes:

- With the allowance for rounding taken out of a class's range, no ordinary position was wrong by as much as a cent.
  A quarter of the days now have prices under a millionth and millions of units, and they catch it.
- With the budget never renewed, no day was long enough to wrap. `smallMovesAddUpPastSixtyFourBits` now catches that.

On a quarter of the standard book, the engine and the reference agreed on all 30,000 accounts.

## What takes the slow path

An account's positions in one *family* can offset each other: an underlying with its options, a class, or a group. Under `rules` a fill costs
time in proportion to the account's positions in that family. In a few cases the family is still exact but far slower, at a few
microseconds for each of those positions, on each fill and in each epoch that moves one of them:

- a net quantity above 17 billion, or under `rules` that many units;
- a charge for strategies that could pass 2.8 billion, or a sum of gains that could pass 23 billion;
- under `rules`, an option position that is not a whole number of units;
- under `portfolio` or in a scan, a multiplier with which one share's or contract's gain has over 8 decimals.
