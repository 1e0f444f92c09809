# An exposure's age told a client what others hold

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** For a token of one client, the exposure of an instrument was stale only if somebody held it.
- **Cause:** The filtered reply kept the age and the stale reasons of the whole one.
- **Fix:** `HolderList.of` takes both from the accounts that the reply covers, for the firm and for a token alike.
- **Test:** `QueryFlagsTest.anExposureTellsAClientNothingOfOtherHolders`.
- **Cost:** None.
