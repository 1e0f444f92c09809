# A dividend's payment passed as other cash if its split came last

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as the dividend twice, with no flag.
- **Cause.** The payment was compared with the dividend on the old shares, and not again once the split had changed that.
- **Fix.** A late split compares the payments again.
- **Test.** `LateStatementTest.aLateSplitShowsThatCashWasADividendsPayment`
