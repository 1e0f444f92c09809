# A deposit of nearly a dividend passed for it

- **Found by:** a tester of options and corporate actions (a model), and the property test of a week in random orders, which a model wrote.
- **How it showed:** Equity was 499,950 for 509,950. In the property test, a withdrawal of just the dividend came late and was dismissed, and its break had passed for an unpaid dividend.
- **Cause:** A break of under a hundredth of an unpaid dividend was booked, and the dividend was taken to be paid.
- **Fix:** The break is still booked, and the dividend is flagged `dividend_in_break`. A like break in the statement before or after shows running interest, and leaves no flag. Dismissing cash that no break has booked flags it too.
- **Test:** `MayBeStatedTest.aSmallBreakMayHideADividendUnlessItRecurs` and `cashThatAStatementHadWithNoBreakMayHavePassedForADividend`.
- **What failed:** A lower limit only narrowed the bug. Holding back any break meant that an account with daily interest never had a statement booked.
- **Cost:** A single fee that only the statement of a pay date has needs a dismissal.
- **Left:** A deposit that makes the statement agree, or agree but for its usual interest: [no sign](no-sign-in-the-back-office.md).
