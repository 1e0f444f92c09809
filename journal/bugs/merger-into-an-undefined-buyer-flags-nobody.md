# A merger into an undefined buyer was refused, and flagged nobody

- **Found by:** `RareWeeksTest`, in seed -34412, once its mergers stated their `type`.
- **How it showed:** A merger overtook its buyer's change of symbol, and was refused. The holders kept the target's shares at its last price, with no flag.
- **Cause:** `Disputes` took a row for a merger only if its new symbol was a defined stock, whatever its `type` said.
- **Fix:** A refused row whose `type` is `merger` flags the target's holders `disputed_action` until it is saved or the target is confirmed.
- **Test:** `JoinsTest.aMergerThatOvertakesItsBuyersNewSymbolFlagsTheHoldersUntilItIsSentAgain`, and that seed.
- **Cost:** None for a fill.
