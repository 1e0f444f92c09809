# An opening position that waited past a statement missed its dividend

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -178311).
- **How it showed:** The position waited for a symbol, the stock paid a dividend and was bought out, and a statement was booked. Cash lacked the unpaid dividend, with no flag.
- **Cause:** The position is dropped once its name is defined, so the account had never held the stock.
- **Fix:** It counts as having held it, and is flagged as for a dismissed trade.
- **Test:** `RareWeeksTest`.
