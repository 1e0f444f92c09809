# A lapse was judged before the close had come

- **Found by:** a tester of options (a model).
- **How it showed:** Calls at 100 were settled at 0 before the close of 110 was loaded. Their writer showed 50,000 for -50,000, with no flag.
- **Cause:** The lapse was judged once, by the mark at that moment.
- **Fix:** A loaded price that may be the last day's close has it judged again. The lots are opened again from what each account held at the settlement, or closed if the close is out of the money. A late settlement also looks at the mark of its own day.
- **Test:** `OptionSettlementTest.aCloseThatComesAfterTheLapseOpensItsPositionsAgain`, and the two tests after it.
- **What failed:** Refusing to settle on an old mark misses a price from noon of the same day.
- **Then:** A feed's tick does the same if it is dated before the settlement came. A later one is the evening's trading, and would open lapses on every expiry day. After a split the close was the last price of the old shares, which may be a later day's or an estimate, so the history of the mark now counts too. A later day's price no longer opens an option that was settled at its value. The tests are `aFeedsTickJudgesALapseAgainOnlyIfItWasLate` and the two after it.
