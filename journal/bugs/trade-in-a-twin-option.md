# A trade by OSI symbol stayed in an OTC option with the same terms

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** The OTC option was defined first and took the trade. Nothing flagged the account once the listed one was defined.
- **Cause:** A symbol finds the only option that fits, and a later definition was not compared with earlier ones.
- **Fix:** A new option flags the holders of each earlier one that its symbol would have found, as `twin_option`. Keeping such trades in suspense was rejected: a firm that names all its options itself would then need an alias for each new strike.
- **Test:** `OsiNamesTest.aSecondOptionThatFitsASymbolFlagsTheHoldersOfAFirstThatIsNotNamedByIt`.
- **Cost:** A count for each series in memory. True holders of the first option are flagged too, as a sender resolves a symbol before the shard sees it.
