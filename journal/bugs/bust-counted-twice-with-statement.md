# A bust counted twice, once in a statement

- **Found by:** a tester of the back office (a model).
- **How it showed:** A trade was cancelled and rebooked, and the account held 0 shares for 1,000.
- **Cause:** Only a break of a tenth of its quantity or half of its cash flagged a bust, and only for 7 days.
- **Fix:** Any break since the trade flags it, and so does the dismissal of a trade that the cut-off held. A later statement ends the flag.
- **Test:** `MayBeStatedTest.aBustIsFlaggedByABreakOfAnyAgeUntilALaterStatement`, `MayBeStatedTest.aTradeThatIsRebookedWithNoBreakIsFlaggedOnceItsNewFillIsDismissed`.
- **Cost:** A commission in one statement flags the next morning's bust for a day.
