# A feed with whole seconds that was 120 ms late was stale half of the time

- **Found by:** A tester of the fixes to prices (a model), comparing two releases on steady feeds.
- **How it showed:** With no fault, 236 of 388 answers of a real cluster were `never_priced`. The release before had none.
- **Cause:** A slow copy's tick counts only if it follows the standing one. The table lacks the earlier rows of a message, so an instrument's second tick in one message seemed not to follow.
- **Fix:** A tick also follows the standing one if its copy's last tick is about to replace that.
- **Test:** `WholeSecondsTest.copiesThatAreAllSlowKeepItFresh`.
- **Cost:** One more comparison for each tie.
