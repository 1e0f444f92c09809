# A late statement ended a dividend that a later correction had earned

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seeds -104336 and -198897).
- **How it showed:** The next statement rightly lacked the dividend, and that was booked as a break: 37,183.50 for 37,208.50, with no flag.
- **Cause:** A comparison takes an account back to its cut-off, but not the amounts of its unpaid dividends. The balance agreed, so they all passed for paid.
- **Fix:** A comparison that can't be exact ends no dividend. The next one does.
- **Test:** `RareWeeksTest`.
