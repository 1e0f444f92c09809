# A feed's price that was dated zero never aged

- **Found by:** A tester of price feeds (a model).
- **How it showed:** Its holders were fresh with no flag, whatever `max_quiet` was.
- **Cause:** The ledger uses zero for a price whose date it has taken away.
- **Fix:** Such a mark is dated a nanosecond later, and is quiet at once. Refusing it would have stopped the rest of its message. See [the design](../values-in-time.md).
- **Test:** `QuietPricesTest.aPriceThatIsDatedZeroIsQuiet`.
- **Cost:** One comparison for each mark that misses the fast path.
