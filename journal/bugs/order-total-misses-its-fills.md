# An order's total missed its fills

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** 1,000 was taken for 500 after a replace, and 500 for 1,000 when two orders shared an OrderID.
- **Cause:** Only the OrderID ties a total to its fills, and no match was taken for new money.
- **Fix:** `TotalChecks` flags a total with no fills beside other charged fills, a fill that its total cannot include, and a second total for another instrument or side. At first the flag named the latest order, which depended on how reports were batched, as `BothPathsTest` showed. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `OrderTotalsTest.aTotalUnderAnotherOrderIdMayRepeatTheChargesOfFills` and the three after it.
- **Cost:** A venue that charges some orders on their fills and others on their totals flags at each order.
