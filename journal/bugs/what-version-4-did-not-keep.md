# Terms, confirmations and refusals from before the upgrade

- **Found by:** a tester of the operator's tools (a model), in a search of stories cut by an upgrade.
- **How it shows:** an old `instruments` file brings back terms that were replaced under 0.4.0. Only [the first cut of each rate](upgrade-forgets-replaced-rates.md) is flagged: not a higher rate, another term, or an account's. A row of `confirmations` from then trusts one later misprint. An action that 0.4.0 refused flags nobody until it is sent again.
- **Cause:** version 5 remembers all three, and version 4's state has no trace of any.
- **Since version 6:** stored terms and confirmations [take the time of the upgrade](../stated-at.md), and a row that changes them states its own. The test is `LatestTermsTest.whatWasStoredBeforeTheUpgradeHasItsTime`.

## Why version 5 had no fix

A node may start from a snapshot of version 4, and all three must reach one state, so the upgrade can use only what that snapshot has. In each row below, two histories have the same terms, marks, doubts and actions in it, and then the same input.

| After the upgrade | One history | The other, an ordinary day |
|---|---|---|
| A whole row with other terms | It is an old file's, and should be flagged | The desk has edited its file, as 0.4.0's manual says to, or the term comes new with each day's file |
| A row of `confirmations` for a suspect mark | It was loaded before, and should be refused | It is new |
| Nothing | A dividend was refused, and its holders should be flagged | None was sent |

Refusing or flagging in the first history does so in the second. That price is paid for cuts of rates, which are rare and can hide a shortfall. To pay it for every term would flag most holders on the first day. Loading the latest actions again after the upgrade books or flags each one that was refused.
