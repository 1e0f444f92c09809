# An option with no expiry never expired

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** An option that ended last week, with no `expiry` and no OSI symbol, was valued as if it were live.
- **Cause:** Nothing told the cluster of its end.
- **Fix:** Such an option is known to be live only on a day on which it has a price. Otherwise its holders are flagged `no_expiry`, until it has one, or an expiry, or is settled. An opening price may be of any day, so it does not count.
  On a feed that needs no flag, as the holders are `never_priced` until the first tick.
- **Tests:** `UnclearTermsTest`: `anOptionNeedsAnExpiry` and `anOptionWithNoExpiryIsLiveOnlyOnTheDayOfItsPrice`.
- **First try:** I refused a new option with no expiry. 799 of the ledger's 2,116 tests failed, since the manual has always allowed one, and the example's book has two. The flag failed two.
- **Cost:** Holders of such options are flagged each morning until the first price. Stating the expiry ends that.
