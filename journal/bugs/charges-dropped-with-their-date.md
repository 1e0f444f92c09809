# A fill that waited in suspense until its date was dropped lost its charges

- **Found by:** The author of the fix that books charges (a model), by reading.
- **How it showed:** The fill was booked later with no charges and no flag.
- **Cause:** Charges are kept with their trade date.
- **Fix:** Dropping the date raises a doubt that names each such charge.
- **Test:** `LateChargesAndBustsTest.chargesThatAreDroppedWithTheirDateWhileTheirTradeWaitsFlagTheAccount`.
