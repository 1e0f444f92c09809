# A trade under an unpadded OSI symbol waited for ever

- **Found by:** A tester of the back office (a model).
- **How it showed:** Its series was then defined padded. The trade stayed in suspense, and its file became a conflict with itself.
- **Cause:** A sender resolves a symbol once, and the result is part of the fill's content.
- **Fix:** `EarlySymbols` releases such inputs when the option is defined, and recognises a trade's repeat under either name. See [the design](../names-and-joins.md).
- **Test:** `OsiNamesTest.whatWaitsUnderASymbolIsBookedOnceItsOptionIsDefined`.
- **Cost:** While anything is in suspense, each definition of an option looks for its two symbols.
