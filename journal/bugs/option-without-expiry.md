# An option with no expiry never expires

This is narrowed, and open.

- **Found by:** a reader of the project's own records (a model).
- **How it shows:** An option that ended last week, with no `expiry` and no OSI symbol, is valued as if it were live.
- **Tried:** I refused a new option with no expiry. 799 of the ledger's 2,116 tests failed, since the manual has always allowed one. The example's book of every release has two, so a program that follows it would stop. A flag falls on the same accounts.
- **Why no more:** The example's call is live and rightly unflagged, and its row is that of one that has ended.
- **Narrowed:** Its holders are now stale two weeks after its last tick, even if its feed goes on naming it. A price by hand was stale after two weekdays already.
- **Test:** `UnclearTermsTest.anOptionNeedsAnExpiry` is expected to fail, and `faults/prices/option_without_expiry.py` shows it.
