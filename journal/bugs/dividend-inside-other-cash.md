# A dividend's payment that was netted with a fee counted twice, and a deposit passed for one

- **Found by:** the developer who fixed the plain case (a model), and the property test of a week in random orders, which a model wrote.
- **How it showed:** A payment of 20,000 was loaded as cash less a fee of 25. Equity was 259,975 for 239,975. A true deposit of 60 beside a dividend of 80 was flagged.
- **Cause:** A cash movement said nothing of what it was for, and only 32 exact amounts were taken for a payment.
- **Fix:** It has a `purpose`. Without one, any amount from half to twice a dividend is doubted. [What cash is for](../what-cash-is-for.md) has the options.
- **Test:** `MayBeStatedTest.cashOfADividendsAmountIsFlaggedWhicheverComesFirst`, `aStatedPurposeDecidesWhateverTheAmount` and `onePaymentMayBeOfSeveralDividends`.
- **Cost:** A new optional field. A sender that leaves it out has more of its deposits flagged than before.
- **Left:** A payment that is the lesser part of cash with no purpose: [no sign](no-sign-in-the-back-office.md).
- **Then:** A tester of the fix (a model) loaded unsigned amounts whose Purpose column said Withdrawal, and they were added. Such a row is refused: `CashPurposeTest`.
