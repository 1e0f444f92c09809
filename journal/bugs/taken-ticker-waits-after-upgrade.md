# A buyer under its target's ticker could not trade after an upgrade

- **Found by:** A tester of the fixes to names and joins (a model), in a rolling upgrade of real nodes.
- **How it showed:** Every fill in a buyer that had taken its target's ticker under version 6 waited in suspense. Sending the change of symbol again did nothing.
- **Cause:** Version 6 left the name the target's, and the row counted as a duplicate.
- **Fix:** That row now completes the takeover, and releases the fills. It must still be sent again after the upgrade.
- **Test:** `DatedNamesTest.aBuyerThatTookItsTargetsTickerUnderVersion6GetsItWhenTheRowIsSentAgain`. The failure was seen on the cluster, and the test was not run without the fix.
- **Cost:** None.
