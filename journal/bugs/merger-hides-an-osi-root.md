# After a merger with no ratio, the target's OSI root missed its option

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** A late trade waited in suspense, and a resent one was a conflict.
- **Cause:** Only a split recorded an option's former underlying.
- **Fix:** The directory gives the former stock for any time before the merger.
- **Test:** `OsiNamesTest.aTargetsRootFindsItsOptionFromBeforeAMergerWithNoRatio`.
- **Cost:** One more entry in the directory for each such option.
