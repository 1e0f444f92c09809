# A trade by OSI symbol stayed in an OTC option with the same terms

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** The OTC option was defined first and took the trade. Nothing flagged the account once the listed one was defined.
- **Cause:** A symbol finds the only option that fits, and a later definition was not compared with earlier ones.
- **Fix:** A new option flags the holders of each earlier one that its symbol would have found, as `twin_option`. Keeping such trades in suspense was rejected: a firm that names all its options itself would then need an alias for each new strike.
- **Test:** `OsiNamesTest.aSecondOptionThatFitsASymbolFlagsTheHoldersOfAFirstThatIsNotNamedByIt`.
- **Cost:** A count for each series in memory. True holders of the first option are flagged too, as a sender resolves a symbol before the shard sees it.
- **Second fix:** A tester (a model) found that the first missed an account whose trade had closed its holding, and an option that got its strike or expiry from a later row. All who have had a lot in the first option are now flagged, unless it is settled.
  A change of series is compared at the end of its batch, since a file that moves every strike makes twins between its rows. The flag names the second option, and ends if the two are joined and no third is left. Four tests in `OsiNamesTest` were expected to fail until then.
