# A capture's charges were dropped if they stood before its sides

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A commission of 500 was lost, unflagged.
- **Cause:** Only the side was searched.
- **Fix:** Each field is also sought before the sides. If two sides are ours, that flags them.
- **Test:** `BookerTest.aCapturesChargesMayStandBeforeItsSides`.
