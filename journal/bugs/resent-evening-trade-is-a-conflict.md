# A resent evening trade was a conflict

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** A row that had been a duplicate became a conflict, and its bust was refused for a closed source.
- **Cause:** Its second date kept only a link to the first, which had been dropped.
- **Fix:** A fingerprint is kept beside the link. The bust is refused as too old, and flags. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.anEveningTradeWhoseFirstDateIsDroppedIsKnownOrFlagged`.
- **Cost:** One note for each trade that comes under two dates.
