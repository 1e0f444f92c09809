# Two dividends that cancel out passed for paid

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -117793).
- **How it showed:** An account was owed 30 and owed 30. The first was paid and loaded as cash, the statement agreed, and that ended `dividend_twice` with the cash 30 too high.
- **Cause:** A statement that agrees was taken to include every dividend.
- **Fix:** One that has an exact opposite stays unpaid, as the balance says nothing of it.
- **Test:** `RareWeeksTest`.
- **Cost:** If both are paid between the same two statements, they count as unpaid for 90 days.
