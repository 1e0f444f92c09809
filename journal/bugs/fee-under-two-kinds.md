# One fee was booked with its type and without it

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** 500 was taken twice.
- **Cause:** Fees were matched by MiscFeeType, which is optional.
- **Fix:** Where a report gives no type, the two reports' fees are compared as sums.
- **Test:** `BookerTest.aFeeIsTheSameWithAndWithoutItsType`.
