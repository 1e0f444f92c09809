# A dividend with a rounded amount or a moved date was paid twice

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** 129,000 for 121,000 hid a shortfall.
- **Cause.** A twin needed the same amount and the same day.
- **Fix.** Amounts within 1% or half a cent, within 5 days, are one dividend. A fund that pays daily is told apart by its size: at most 0.1% of the mark. Two rows of `BookedOnceTest` expected the second payment, and now expect the refusal.
- **Test.** `UnlikelyActionsTest.aDividendIsPaidOnceAndTakenBackOnlyAsItWasPaid`
- **Cost.** Two real dividends of one size within 5 days must be sent as their sum, or as cash.
