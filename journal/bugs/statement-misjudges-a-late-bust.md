# A statement booked a false break beside a bust that came after its cut-off

- **Found by:** the property test of a week in random orders, which a model wrote, and a tester of clients and connectors (a model).
- **How it showed:** Cash was off, with no flag, by a split's fraction, by the change in an option's multiplier, by an unpaid dividend, or by a commission of 500.
- **Cause:** The comparison knew only the busted trade's quantity and price.
- **Fix:** An account whose later amendment crosses a split, a dividend or a settlement, has its breaks held back. So has one whose busted trade is corrected afterwards, though that books nothing. Dismissing a trade or a delivery flags an account that has such an amendment, since the comparison may have taken one for the other. For the commission, see [its own entry](statement-refunds-busted-commission.md).
- **Test:** `LateStatementTest.itMayAllowForALateBustOfATradeThatASplitPaidAFractionFor`, `itMayLackTheDividendOfATradeThatWasBustedSince`, and seeds 35616 and 39871 in `RareWeeksTest`.
- **Cost:** Such an account is flagged until the next statement.
