# A spread's charges were booked from its summary and from its legs

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A fee of 200 was taken twice.
- **Cause:** The summary's total went on the first leg, beside the legs' own.
- **Fix:** `SpreadCharges` books each sort of charge from the form that states it first.
- **Test:** `BookerTest.aSpreadsChargesAreBookedFromOneFormOnly`.
- **Later:** [A summary with no leg prices](summary-without-prices-loses-charges.md).
