# An opening was paid a dividend on shares that came after its ex time

- **Found by:** A tester of the fixes for money that is reported twice (a model).
- **How it showed:** The first statement credited the dividend, and nothing could take it out before the pay date.
- **Cause:** An opening's quantity was taken for that at the ex time. The inputs are exactly those of an account that held the shares throughout, so no rule can tell the two apart.
- **Fix:** A dismissed trade that the opening includes corrects the accrual, so the flag's remedy now ends with the right figure. That covers a sale too. If the trade was dismissed before its dividend came, or the account opened under version 6, it flags `dividend_on_stated_shares` instead.
- **Test:** `MoneyReportedTwiceTest.theTradesThatAnOpeningIncludesShowWhatItEarned` and the two after it.
- **Cost:** The figure is an estimate, and flagged, until those trades are sent.
