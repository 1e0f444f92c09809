# A withdrawal passed for a dividend's payment

- **Found by:** a tester of the back office (a model).
- **How it showed:** The next statement booked the dividend out: 300,000 for 290,000.
- **Cause:** Cash of the same amount ended the accrual.
- **Fix:** The accrual stays, and the account is flagged.
- **Test:** `MayBeStatedTest.thatFlagIsListedAndOutlastsAStatementThatLacksJustTheDividend`.
- **Cost:** A statement no longer takes out a payment that was loaded twice: an operator does.
