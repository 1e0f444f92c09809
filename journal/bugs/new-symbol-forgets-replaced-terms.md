# A change of symbol forgot the replaced terms

- **Found by:** a tester of the back office's files (a model).
- **How it showed:** A rate went from 25% to 50%, the stock got a new symbol, and the old file halved the requirement with no flag. A flag from before the change did not end with the right rate.
- **Cause:** `ReplacedRates` made its keys from the present symbol.
- **Fix:** Keys have the instrument's first name, and so has a `class`. A row is judged under every name, so a merged instrument's past counts too. This replaces the special case for a split.
- **Test:** `OldTermsOfOthersTest.aChangeOfSymbolKeepsTheReplacedTerms`, and the two after it.
- **Cost:** None to an ordinary day.
