# An override never grew old

- **Found by** the project's own records.
- **How it showed.** An override of any age was fresh while its instrument's feed was live.
- **Cause.** Only the feed `manual` aged prices.
- **Fix.** An override is `old_price` after four days on any feed.
- **Test.** `MarkGateTest.anOverrideGrowsOldOnALiveFeedToo`.
- **Cost.** A long halt needs its override renewed.
