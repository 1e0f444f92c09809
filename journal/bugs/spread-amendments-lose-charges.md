# A correction or a bust of one leg lost a spread's charges

- **Found by:** a tester of the FIX fixes (a model). The bust was a known issue.
- **How it showed:** A leg's correction with a commission of 0, or with no OrderID, took away its summary's. A bust of the first leg gave all of them back. None was flagged.
- **Cause:** A summary's charges and its first leg's were one list. The node chose between the forms by the correction's own OrderID, and a zero counted as a choice.
- **Fix:** The shard keeps the two apart, goes by the trade's order, and lets only a real charge choose. No report gives one leg's share, so a bust of some legs flags the account until the rest are busted. [The design](../spreads-across-nodes.md) has the options.
- **Test:** In `BookerTest`, `aCorrectionThatChargesNothingChoosesNoForm`, `aLegsCorrectionIsOfItsTradesOrderWhicheverItNames`, `aLegsCorrectedCommissionLeavesItsSummarysFeeAlone` and `aBustOfOneLegFlagsItsSummarysChargesUntilTheOtherIsBustedToo`.
- **Cost:** If a summary has no leg prices and its legs were filled in uneven parts, a bust of them all can leave the flag.
