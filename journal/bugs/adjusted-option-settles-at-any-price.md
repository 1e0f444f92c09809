# An option with a deliverable was settled at any price

- **Found by:** a tester of options (a model).
- **How it showed:** A call that was worth 0.57 was settled at its stock's price of 120: equity -70,000 for 48,000.
- **Cause:** The check left such options out.
- **Fix:** One check for every option: its price says where what it delivers stood, and that must be within 2% of the mark.
- **Test:** `OptionSettlementTest.aPriceMustBeWhatTheOptionIsInTheMoneyBy`.
