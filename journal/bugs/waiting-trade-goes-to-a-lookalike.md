# A trade that waited under an OSI symbol went to a look-alike

- **Found by:** A tester of the fixes to names and joins (a model), on real nodes.
- **How it showed:** One call defined two options with the same terms, the second under the trade's own symbol. The trade was booked in the first, with no flag. So was a trade that fitted two options, once either's terms changed. No release had this bug.
- **Cause:** The symbol was matched after each row, against that row's option alone.
- **Fix:** It is matched at the end of the entry, and only if one option fits. A look-alike in an earlier entry still takes the trade, as it takes any that is sent while it is the only fit.
- **Test:** `OsiNamesTest.aWaitingTradeGoesToTheOptionWithItsSymbolWhicheverRowIsFirst` and `aTradeThatTwoOptionsFitGoesOnWaiting`.
- **Cost:** One pass over the stock's options for each symbol that has waiting inputs.
