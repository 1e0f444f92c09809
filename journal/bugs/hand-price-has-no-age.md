# An answer did not tell that its price was set by hand, or when

- **Found by:** a tester of prices (a model).
- **How it showed:** A price of an hour ago, or on a Monday one of three days ago, gave an answer with an age of 5 ms and no reason.
- **Cause:** The feed `manual` counts toward no age, and only an account's detail had the date.
- **Fix:** After five minutes every answer that uses the price has a `hand_price` note with its date. [hand-prices.md](../hand-prices.md) has the options, and why `stale` still waits two weekdays.
- **Test:** `ManualPricesTest.aPriceIsDatedInItsHoldersAnswersUntilItIsStale`, and `HandPriceTest` for the way to a caller.
- **Cost:** `flag` has a third value. A holder's answer is longer, and takes the slower way of one with reasons.
