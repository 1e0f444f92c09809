# Keeping portfolio margin with the market

## The problem

Under version 1 an option's vector was an input, and stood until it was replaced. A seller of 1,000 puts struck at 80 needed
58,290 with the stock at 100. At 90 they need 422,756 and are 232,922 short, and the answer still said 58,290, fresh and complete.

So every replica has to price options itself. The result must have the same bits everywhere, also on a replica that skips valuation
or restores a snapshot, and in `recompute`. And the thread that decides when to price is the one that fills wait for.

Counts below are exact, from `RepricingSpeed` on the benchmark's tidy book: 44,000 options and 580,000 marks a second. Times are a
thread's CPU time on a shared machine at a load of about three for each core, where an ordinary mark cost the apply thread 90 to 100 ns. It
costs 30 when the machine is idle ([front.md](front.md)), so compare them only with each other.

## What is replicated

| Design | Vectors a second, calm day | Why not |
|---|---|---|
| Price at the present marks, with no state | One for each option's mark, and a family for each underlying's | Every holder's class is added up again on every tick. Not built |
| Round both marks to a grid as fine as the bands, with no state | 131,700 | A price that sits on a grid line crosses it all day. Counted on the same ticks, and not built further |
| Keep the vectors, priced by the apply thread | As the chosen one | Pricing costs two to three times what anchoring does, and most options have no portfolio holder |
| Keep the two marks that each option was priced at, and price on first use. Any mark outside its band counts at once (2683450) | 69,000 | A cent's bounce is more than the band of a cheap option or a cheap stock |
| **The same, but a bounce is taken up once a second** | **6,500** | Chosen |

The grid was the one that I wanted: it has no snapshot part, and two shards with the same marks agree. It lacks the hysteresis that
a band gets for nothing.

With anchors, a vector is a pure function of replicated state. The apply thread writes five numbers and makes an object. Whichever
partition first needs the gains prices them, for all. A replica that is catching up prices nothing.

## How wide a band may be

`BandTest` draws options from one day to two years, at volatilities from 8% to 150%, and quotes them in cents. It moves the
underlying to the edge of its band and changes the volatility. The error is that of the kept vector against a full repricing, as a
share of the legs' gross charges, long or short and with any hedge. Each cell is the worst of 200,000 trials.

| Underlying's band | Option's band | Stock | Index | Future | Stated volatility |
|---|---|---|---|---|---|
| **1% of the smaller move** | **3%** | **3.7%** | **3.5%** | **3.8%** | **3.8%** |
| 1.5% | 3% | 5.6% | 5.3% | 3.9% | 5.8% |
| 2% | 3% | 6.7% | 7.2% | 6.1% | 7.8% |
| 6.7%, which is 1% of a stock's price | 3% | 25% | 26% | 12% | 28% |
| 1% | 4% | 4.5% | 4.2% | 6.1% | 3.8% |
| 1% | 6% | 6.4% | 6.4% | 7.7% | 3.8% |
| 1% | 1,000 times as wide | 43 times the gross | 136 times | 13 times | 3.8% |

With rates of 5% and 2% the chosen bands give 4.6%. The median is under 0.5% in every setting. A band on the underlying alone is not
enough, because a cheap long option can lose only its mark, and that can halve with the underlying still.

The table leaves out options in the money whose time value is under five cents plus 0.5% of the underlying, plus the interest on
the strike. For those the 99.9th percentile is 3% to 15%, and the worst 36%. No band helps. On a stock at 8, one cent of time value
implies a deviation of 8% and none implies 0, so the full repricing itself jumps by that much from tick to tick.

## The bounce

I first blamed the 69,000 on cheap options, and deferred only those, which left 41,000. Counting by cause showed that 37,000 of
them came from stocks under 14, whose band of 0.15% is less than two cents.

A floor of two cents under both bands would have been simpler, but it is wrong for good: a short far out of the money that goes
from 0.08 to 0.10 can need a tenth more. So a bounce only waits. Each instrument has one turn in each second of the journal's time, by its id, and
is then held to its exact band. That needs no queue in the state, and spreads the work evenly over the epochs. Ticks that are sent as
records never wait.

A first rule took a bounce to be at most four times the present band. Each option that is priced alone narrows its underlying's band,
so the options on indexes priced under 30 were still anchored 4,900 times a second. The limit now comes from the stress move.

## The bands as built

An option is priced again, in the same input or
epoch and at that one's marks, when:

| Event | Prices again |
|---|---|
| The underlying moves by a hundredth of its smaller move (0.15% by default) or of a future's range, or of a stated volatility x the root of the years left if that is less | Every option on it |
| The option's mark moves by 3% of itself, 3% of the smaller move or 20% of its time value, whichever is least | That option, unless it has a stated volatility |
| The date changes | Options with a stated volatility or rates |
| Terms change | That option, or every option on that underlying |
| A supplied vector begins or ceases to stand | That option, or every option on that underlying |

A feed's move of up to two cents, and up to 4% of the smaller move, is usually a bounce between bid and ask. It is taken up
within a second instead. A crash is never spread over epochs.

## What the apply thread pays

| | ns a mark, the median second of four alternating runs |
|---|---|
| No check at all | 86 to 101 |
| The exact band, from the option's row | 100 to 117 |
| **Two floats for each instrument first** | 72 to 105 |

The crash day anchors about 15,000 options in each 10 ms epoch for half a second, and 19,000 on the book of strategies. That cost the
apply thread 0.9 µs each at first, and 0.55 to 0.75 once each row was written in one go and the vector made in the same pass, which is about six
ordinary marks. Pricing one takes 1.3 to 1.8 µs under the same load, or about fifteen ordinary marks. The profile is flat, and mostly waits
for memory.

A crash is not spread over epochs. It would mean flagging nearly every holder of an option just when their answers matter. If the
books fall behind, epochs are cut less often, and each then anchors an option at most once.

## The model

- The normal distribution is a table of Taylor series, so a value takes no exponential. Logarithms come from `StrictMath`. The rest is
  arithmetic that Java specifies exactly. `OptionCurveTest` pins a hash of 50,000 results.
- The implied variance is Newton's method on the logarithm of the time value, from a closed-form guess for the normal model.
- With rates, my first version jumped at parity. A put that is marked at its intrinsic value had no variance, and one cent more implied
  the great variance that a European put needs to be worth that much. The charge moved by up to 138% of its gross. The time value is now
  at most four times the mark's excess over intrinsic value, which is continuous, and leans the way that early exercise does.
- From marks and estimated rates alone, it comes within 1% of OCC's published figure in 14 of 18 positions. Without rates, 8. The other
  four hold a European index put, which OCC lets fall below its intrinsic value.

## A mark that lags

If the stock falls to 90 and the put is not quoted again, its old mark implies a lower volatility, and the seller needs 367,706. Keeping
the old volatility would give 422,756. I did not, because it needs to know which price of the underlying a quote belongs to. When an
option's tick comes before its underlying's, as when a day's closing files are loaded one after the other, the pair is wrong, and would
stay wrong until the next quote. The present marks give an answer that does not depend on the order of arrival. A stated `volatility`
is the remedy.

Flagging every mark under its intrinsic value would flag most large accounts all day, and for nothing: a short is then charged the whole
move. Only a mark of zero says nothing about the variance, so only that flags.

## Checking it

The benchmark's last check works out every account with no help from the cluster, and can't know the anchors. It first changes a term of
each underlying and changes it back, which prices every option at the closing marks. The anchors of the run itself are checked by the
sampled recomputations, and by `MovingMarketTest` and `RandomJournalTest`.
