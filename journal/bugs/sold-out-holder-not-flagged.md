# An account that seemed to have sold out before a very late split was not flagged

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as no shares and no flag, for 250 shares.
- **Cause.** An instrument's doubt reached only those who held it.
- **Fix.** Accounts are [tied](../actions-in-any-order.md) to the doubt.
- **Test.** `FormerHoldersTest`, and the ties in `RandomDay`
