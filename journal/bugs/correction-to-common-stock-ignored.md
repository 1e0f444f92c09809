# A correction from BAC.PRA to BAC was passed over

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The trade was booked in BAC.PRA once that was defined.
- **Cause:** Any undefined name that began with the word was taken for its contract.
- **Fix:** That holds only if the word is no instrument itself (`Roots`).
- **Test:** `BookerTest.aStockIsNoRootOfAnUndefinedClassOfIt`.
