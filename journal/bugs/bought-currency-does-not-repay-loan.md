# A currency that was bought did not repay a loan in it

- **Found by:** a tester of the public interfaces (a model).
- **How it showed:** The requirement was 62,500 for 0.
- **Cause:** A fill in an `fx` made a lot, which was charged beside the cash.
- **Fix:** Fills, openings, what-ifs and statement rows in a currency are cash. The upgrade converts existing lots.
- **Test:** `MayBeStatedTest.aCurrencyThatIsBoughtRepaysALoanInIt`.
- **Cost:** Such fills leave the fast path. `short_rate` no longer applies to a currency.
