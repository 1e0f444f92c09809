# An old file brought back its rates

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** Yesterday's `instruments` file was loaded after a rate had been doubled. The requirement halved, with no flag.
- **Cause:** Terms carry no date.
- **Fix:** The shard remembers the rates and opening price of each row that a partial row, or one with another price, has replaced. A whole row that would bring them back is refused. A row with no `kind` can still go back.
- **Test:** `UnclearTermsTest.anOldFileDoesNotBringBackItsRates` and `aLaterFileMayGoBackToTheOldRates`.
- **Left:** Two whole rows that differ only in a rate, and an account's method, look the same whether the return is meant or not. Only a date on every row could tell.
- **Cost:** Loading the master file again no longer undoes a change that was made by hand.
