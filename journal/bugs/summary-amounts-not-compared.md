# A summary's price, and with `both` its NetMoney, were not compared

- **Found by:** A review of the known issues (a model).
- **How it showed:** Legs whose prices did not make their summary's were booked with no flag. So was a summary whose NetMoney showed more charges than it stated.
- **Cause:** Venues price spreads in several ways, so none was checked. With `both`, a summary had no value to compare.
- **Fix:** `NetPrice` accepts a sum, an average, either weighted by multipliers, or that of the options alone. Otherwise the legs are booked and the account is flagged. With `both`, NetMoney must fit the legs' prices or the summary's own.
- **Test:** `DeclaredSpreadsTest.legsMustAddUpToTheirSummarysPriceOrAverageIt` and the two tests after it. `ModelSpreads` and two fixtures had arbitrary net prices, and now state true ones.
- **Cost:** Nothing for an outright fill. A spread that is quoted as a change from its settlement price, as a pack is, flags its account.
- **Tried:** Always allowing a multiplier of 100 hid a wrong amount on a pair of stocks. It is now allowed only where the legs do not name two defined instruments.
- **Regression:** With `both`, the check [flagged sound summaries](sound-spreads-flagged.md).
