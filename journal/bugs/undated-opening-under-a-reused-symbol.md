# An opening with no cut-off was placed by a guess

- **Found by** a reader of this journal (a model), in [adjusted-options.md](../adjusted-options.md).
- **How it showed.** After a split one symbol has named two options. A file of positions with no cut-off went to the newer one, unless an equal opening in the older one made it look like a repeat.
- **Cause.** Such a file does not say which day's symbols it uses.
- **Fix.** From version 5 the row is refused, and the refusal asks for the cut-off. My first rule also refused a merged stock's name, which `StockMergerTest` caught: that name leads to the buyer whatever the time.
- **Test.** `NameSpansTest.equalOpeningsUnderTheNewSymbolsAreBothBooked` now expects the refusal, and then both openings under a cut-off. `OptionSymbolsTest.oldFilesOfInstrumentsAndPositionsDoubleNothing` expects refusals where it expected duplicates, with the same figures.
- **Cost.** Loading such a file again after a split exits with 1.
