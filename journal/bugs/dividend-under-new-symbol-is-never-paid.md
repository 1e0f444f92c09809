# A dividend under a new symbol was never paid

- **Found by:** A tester of the back office (a model).
- **How it showed:** It was loaded before the rename, and the old name's holders had 49,000 for 50,000.
- **Cause:** The rename was booked as a merger, in which the buyer's earlier dividends are not the target's.
- **Fix:** The dividend passes to the old name, whose holders are paid unless they had it too. With no `type` they are flagged. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.aDividendUnderTheNewNameIsPaidOnceToTheHoldersOfBoth`.
- **Cost:** A merger with no ratio needs its `type` to stay unflagged.
