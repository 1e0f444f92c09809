# A split made an old price new

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A price six days old was fresh again after a split. By the code, so was a close that a dividend lowered after a split.
- **Cause.** Any change of the opening price cleared its date, and a lowered price was dated at the split.
- **Fix.** Only a user's new price changes the date. A lowered price has that of the price that it came from.
- **Test.** `MarkGateTest.neitherASplitNorADividendAfterItRenewsAnOldPrice`.
- **Cost.** None.
