# A second old file ended the flag and left an old margin

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** A margin was 5% of the close on Monday and Tuesday, and was raised on Wednesday. Monday's file came again and was flagged. Tuesday's then ended the flag, with a requirement of 126,000 for 183,750.
- **Cause:** A term that followed the price from the standing row was excused, although that row was the doubted one.
- **Fix:** While a term is in doubt, following the price excuses nothing. A row with no sign of age still ends the doubt.
- **Test:** `OldTermsTest.aMarginThatFollowsThePriceFromAnOldFilesEndsTheFlagOnlyIfItIsNotOld`.
- **Cost:** A true return that nobody confirms can stay flagged for longer. A margin's first cut after the upgrade stays flagged through later days' files while they are below what it cut.
