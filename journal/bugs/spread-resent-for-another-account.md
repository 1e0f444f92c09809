# A spread that was sent again for another account was booked in both

- **Found by:** a tester of the connectors (a model).
- **How it showed:** A summary came again with PossResend and another account. Both held the spread, and neither was flagged.
- **Cause:** Only a plain fill was looked for in other accounts, and only under a trade's first name.
- **Fix:** A summary's first leg is looked for too, and a name of the form that was not booked counts with its trade's time.
- **Test:** `TradesSentAgainTest.aSpreadThatIsSentAgainForAnotherAccountFlagsBoth`, of which three cases failed without the fix.
- **Cost:** A search of every shard for each such summary that is new to its account.
