# A right NetMoney was rejected if the charges were not stated again

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A capture or correction flagged an account whose figures were right.
- **Cause:** Only the message was compared.
- **Fix:** The shard compares the total that it implies with the trade's charges.
- **Test:** `BookerTest.netMoneyAloneIsComparedWithTheChargesThatAreBooked`.
- **Wrong guess:** A trade's charges went at the end of their batch, so a correction in that batch found none.
