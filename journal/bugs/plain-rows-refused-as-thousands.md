# Plain rows were refused for an unquoted 1,500

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** Six even files that the last release loaded were refused, such as a future's position of `10,112.5` and an option's strike and multiplier of `50,100`.
- **Cause:** The other reading of a row was only parsed, and was tried for an account's name too.
- **Fix:** Names are not joined. A row passes if it fits its instrument as written and not with the cells joined (`KnownTerms`). The factors of 3 for a price and 10 for a strike are judgements.
- **Test:** `UnclearFilesTest.orIfItsInstrumentFitsOnlyTheTwo`. The refusals were first seen on a real cluster.
- **Cost:** A doubtful row is parsed once more, and the prices in a file of instruments are kept while it loads.
- **Left:** A stock's position of `50,100` fits both ways, and needs `--ragged-rows`. Trusting a price near the mark would now and then misread 50,100 shares with no flag.
