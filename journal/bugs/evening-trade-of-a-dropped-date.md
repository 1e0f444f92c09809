# An evening trade was booked twice once its date was dropped

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** A trade came again under its second date, and was saved: 1,000 shares for 500.
- **Cause:** A dropped date looked like one that lacked the trade.
- **Fix:** A new trade whose other dates include a dropped one flags `booked_twice`. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.anEveningTradeWhoseFirstDateIsDroppedIsKnownOrFlagged`.
- **Cost:** One division and comparison for each execution.
