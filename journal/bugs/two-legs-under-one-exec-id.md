# Two legs on one side under one ExecID lost a commission

- **Found by:** a tester of the connectors (a model).
- **How it showed:** A summary came first, and then two buying legs under its ExecID, each with a commission of 20. Equity was 99,980 for 99,960, with no flag.
- **Cause:** Both reports have one identity, so the second passed for a repeat of the first.
- **Fix:** A leg that is not booked itself, and has charges, flags its account if a leg in another instrument was reported under its identity. With no charges the figures are right, and nobody is flagged.
- **Test:** `TradesSentAgainTest.twoLegsOnOneSideUnderOneExecIdFlagTheirAccountIfTheSecondHasCharges`, which failed without the fix.
- **Cost:** An operator books that commission, and dismisses the flag.
