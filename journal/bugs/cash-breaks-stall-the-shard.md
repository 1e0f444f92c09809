# A statement's cash breaks stalled the shard

- **Found by:** A tester of the fix for [a cash break that hid a dividend](cash-break-hides-a-dividend.md) (a model), before any release had it.
- **How it showed:** With 6,000 dividends kept, the first statement of 10,000 accounts had a cash break in each. The shard lost its leader, and `reconcile` failed. Under version 6 no fill had waited over 0.13 s.
- **Cause:** Each break worked out the pay date of every dividend again, on the ledger's thread.
- **Fix:** `Dividends` sorts them by pay time once, until one changes. No outcome differs.
- **Test:** `MoneyReportedTwiceTest.aCashBreakDoesNotWorkOutEveryPayDateAgain`.
- **Cost:** A break passes over the unpaid dividends until one fits.
