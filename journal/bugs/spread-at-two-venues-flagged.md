# Equal spreads at two venues were flagged as one trade

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** a spread that was split between two venues, at one price in one second, said `booked_twice`. 0.4.0 did not.
- **Cause:** the new comparison across sources took in names that the gateway makes of a leg's figures or of an order's id.
- **Fix:** only names that come from an ExecID are compared.
- **Test:** `BookerTest.equalSpreadsAtTwoVenuesAreTwoTrades`.
- **Cost:** None.
