# The order of two files of closes decided a flag

- **Found by** a tester of these fixes (a model).
- **How it showed.** With the stocks' closes first, a seller needed 367,705 for 422,756, with no flag.
- **Cause.** The option's opening price was dated at its load, after the stock's close, and so went with that close.
- **Fix.** An opening price stays with the underlying's mark at its load.
- **Test.** `OptionsAtTheMarksTest.aCloseFromBeforeTheLoadLeavesAnOpeningPriceBehind`.
- **Cost.** None.
