# A negative dividend needed no dividend to take back

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** A short was paid, and a reversal under a later date charged the next owner.
- **Cause.** Any amount with no twin passed.
- **Fix.** A negative amount needs dividends of that very ex time that come to as much.
- **Test.** `UnlikelyActionsTest.aDividendIsPaidOnceAndTakenBackOnlyAsItWasPaid`
- **Cost.** A reversal must repeat its dividend's `ex_time`.
