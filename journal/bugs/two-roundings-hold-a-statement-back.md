# Two roundings held back a statement that lacked only a dividend

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -411808).
- **How it showed:** In the manual's order, a balance was 300.0633 short with 300.07 unpaid. Its breaks were held back, and the account was flagged.
- **Cause:** An earlier break had been booked to a balance that was rounded to the cent, and this one was rounded too. Only half a cent was allowed if no dividend had been paid.
- **Fix:** A cent more is allowed then too, and what is left is booked.
- **Test:** `RareWeeksTest` has the seed.
