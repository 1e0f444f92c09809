# A foreign opening balance was taken for a dividend's payment

- **Found by:** a tester of corporate actions (a model).
- **How it showed:** An opening balance of 900 euros with no time flagged `dividend_twice`, as a dividend of 1,000 euros had gone ex since the cut-off. 0.4.0 raised no flag.
- **Cause:** The balance was stored as of the opening, but compared with dividends as of its arrival.
- **Fix:** One posting is both stored and compared.
- **Test:** `MayBeStatedTest.aForeignOpeningBalanceIsNoPaymentOfALaterDividend`.
