# A group gave back the loan value that a schedule removed

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A short sale in the same group cut the requirement from 1,000,000 to 865,000.
- **Cause:** The surcharge subtracted the class's charge as if it were in no group.
- **Fix:** The stock leaves its group. See [the design](../formulas.md).
- **Test:** `EqualTermsTest.aStockWithNoLoanValueOffsetsNothingInItsGroup`. It shows the old result under version 6 first.
- **Cost:** A few hash look-ups for each fill of a scheduled `portfolio` account. A group with such a stock is valued by the reference in each round that moves it.
