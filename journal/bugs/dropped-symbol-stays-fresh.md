# A dropped symbol that its publisher still named was fresh for two weeks

- **Found by:** A developer of the ledger (a model).
- **How it showed:** A stock that had ticked all day had no tick for a week, and its holders had no flag.
- **Cause:** A quiet instrument and a dropped one send the same, and the default limit allowed for the quietest stock and the longest holiday.
- **Fix:** This is a narrowing. `MissedSessions` notes the instruments that tick in five hours of a day. One is doubted after two silent weekdays on which most such instruments of its feed, kind and currency ticked, or after four if it is the only one. Options, bonds and a whole market that falls silent keep the old limits, as a holiday looks the same.
- **Test:** `QuietPricesTest.aStockThatTickedEveryHourIsDoubtedAfterAWeekWithNoTick` and `soIsOneThatHasMissedTwoOfItsMarketsSessions`. `soIsOneAnHourAfterItWasDropped` is expected to fail.
- **Cost:** The ledger's thread visits every instrument once an hour. A halted stock is flagged after two days. So is one whose exchange is shut for two weekdays while most of its currency's trade, until it ticks or states a `max_quiet`.
- **What failed:** A fill at another price long after the last tick was considered as evidence, and not built. Trades off the exchange would raise it daily.
