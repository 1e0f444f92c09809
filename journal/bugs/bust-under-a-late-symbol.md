# A bust was booked in the buyer's shares if its fill had come before its symbol

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -115404).
- **How it showed:** A fill waited for a change of symbol. The stock was later merged at 3 for 4, and the fill was busted. The account held -25 for 0, with no flag.
- **Cause:** The fill's fingerprint named the undefined instrument. The bust went from that straight to its last survivor, past the stock that the fill was booked in.
- **Fix:** It goes by what the name meant at the fill's time.
- **Test:** `ActionOrderTest.aFillThatCameBeforeItsSymbolIsBustedInTheSharesFromBeforeAMerger`.
