# A correction of yesterday's trade changed today's

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** TradeReportIDs began again each day. An undated correction turned 300 MSFT into 90 IBM.
- **Cause:** An alias or a correction was sighted with the time 0, which passed for earlier than any amendment.
- **Fix:** A sighting carries the trade behind it, and that gives the time.
- **Test:** `BookerTest.anUndatedCorrectionFindsItsTradeByTheTimeBehindAnAlias`.
