# A recovered shard does not get back a stock that was renamed and then split

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** After everything had been sent again, a new listing's trades stayed in suspense, and an older stock missed its split and flagged its holders.
- **Cause:** Shard 1 carried the resent row of a stock that had split under the present symbol. The recovered shard defined a second stock by that name.
- **Fix:** The row, and the terms from before the split, keep the name that was sent. Letting the recovered shard always define the row's name was rejected: a stock that split and was then renamed needs its older name.
- **Test:** `RecoveredNamesTest.soDoesOneWhoseSplitWasAnnouncedAhead` and `aNewListingThatWasRenamedAndThenSplitComesBack`, which were expected to fail.
- **Cost:** None for fills or ticks. A new listing that was merged is still not carried, since a shard that has the merger would give its terms to the buyer.
