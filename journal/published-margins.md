# Checking the rules against published figures

The engine, the reference calculation and the benchmark share their formulas, so none of them can show that a rule is wrong. The tests therefore hold figures that
others have published. The rule texts themselves have not been checked.

## Method rules

`PublishedMarginsTest` holds the figures from the first two sources.

| Rule | Source | Agreement |
|---|---|---|
| Long and naked options, loan value, straddles, spreads, options on leveraged funds | The tests of [margin-estimator](https://github.com/tastyware/margin-estimator), which follows Cboe's manual | All 37 of its stated amounts for margin accounts, to the dollar. In one, the floor under two marks raises equity and requirement alike |
| Covered and protected stock, collars, conversions, boxes, ladders | The tests of [LEAN](https://github.com/QuantConnect/Lean), which note Interactive Brokers' maintenance | Of 30 positions, 20 to the cent. The rest are within 13% of figures that LEAN calls approximate |
| Leveraged funds | [Interactive Brokers](https://ibkr.info/ja/node/1124), on FINRA Notice 09-53 | Followed, but a short's rate does not stop at 1 |
| 7% of a bond's face | [Solomon Exam Prep](https://webmail.solomonexamprep.com/content-txt/20623/22/other-non-equity-securities), on debt below investment grade | Applied to every bond with default rates. State lower rates for better bonds |
| The rate for currencies, the floor under an option's value, concentration, the house multiplier | Shortfall's own defaults | |

## Portfolio margin and futures

`PortfolioCasesTest`, `FuturesScanTest` and `Version5CurveTest` hold these figures.

| Rule | Source | Agreement |
|---|---|---|
| Ten points, the moves and the minimum | [The Option Strategist](https://optionstrategist.com/blog/2021/02/portfolio-margin-1610) | Followed. A long option's minimum stops at its value |
| Classes, groups and offsets | [The Margin Investor](http://www.themargininvestor.com/pl-offsets.html) | Followed for one level of groups. OCC has a second above it |
| Portfolio requirements | [Examples for 23 February 2007](https://studylib.net/doc/11615061) | Of 18 positions, 16 within 1% from the marks and estimated rates. The other two hold a European index put and a fund, and are within 2.2% |
| Option values | Haug's *Option Pricing Formulas*, as [QuantLib's tests](https://github.com/lballabio/QuantLib/blob/master/test-suite/europeanoption.cpp) quote it | 11 values to 0.0001, before the floor at intrinsic value |
| The 16 scenarios | [CME](https://www.cmegroup.com/confluence/display/pubspan/Risk+Arrays) | Followed. The volatility range and the short option minimum are Shortfall's own defaults |
| Calendar spreads | [CME](https://cmegroup.com/clearing/margins/spread-calc.html) | All three examples, given each pair's `spread_margin` |
