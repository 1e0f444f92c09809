# Stocks netted in full in a class that named no instrument

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** Over HTTP or Java, a `class` such as Equity let any stock hedge any other.
- **Cause:** Only the loader of files checked it.
- **Fix:** The shard flags such stocks `undefined_class`. It can't refuse them, as an index may come after its funds.
- **Test:** `UnclearTermsTest.stocksAreFlaggedWhileTheyShareAClassThatNamesNoInstrument`.
