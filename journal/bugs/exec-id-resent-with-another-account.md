# A trade that was resent for another account was in both

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** One trade of 100 was in two accounts, unflagged.
- **Cause:** The account is part of the identity.
- **Fix:** A report with PossResend that is new to its account is looked for in all the others. One of the same side and time flags both.
- **Test:** `BookerTest.aTradeThatIsSentAgainForAnotherAccountFlagsBoth`.
- **What failed:** One without PossResend is not looked for: the search goes through every account of the source.
- **Cost:** Such a search for each of those reports, and a pause as long.
