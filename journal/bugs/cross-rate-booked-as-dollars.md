# Euros bought against sterling were paid for in dollars

- **Found by:** a tester who followed public reports of other systems' bugs (a model).
- **How it showed:** An equity of 1,400,000 for 1,000,000.
- **Cause:** SettlCurrency (120) was never read.
- **Fix:** A trade in an `fx`, or such a leg, is rejected if it settles in a third currency.
- **Test:** `ReportReaderTest.whatCouldBeMisreadIsRejectedAndFlagsItsAccount`.
- **Cost:** Nothing.
