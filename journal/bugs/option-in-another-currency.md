# A strike was compared with a price in another currency

- **Found by:** A tester of the clients (a model).
- **How it showed:** A call that cost 100 raised equity by 291,900.
- **Cause:** Nothing compared the two currencies.
- **Fix:** Its holders are flagged `mixed_units` until they agree. The rules can't tell a quanto from a converted strike.
- **Test:** `MixedUnitsTest`. It shows the old result under version 6 first.
- **Cost:** A quanto needs an underlying of its own, in the option's currency.
