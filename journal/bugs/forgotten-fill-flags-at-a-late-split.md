# A forgotten contract's fill flagged its account

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** After a late split, an account said `unclear_order` for an option that it had never traded.
- **Cause:** A forgotten contract leaves trades of nothing at time 0 among the recent fills. Once an option had its id, they counted as that option's trades with no time.
- **Fix:** `UndatedFills` passes over trades of nothing.
- **Test:** `ValuesInTimeTest.aForgottenContractsFillIsNoTradeAtTimeZero`.
- **Cost:** None.
