# A change of feed made an old price new

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** An opening price ten days old turned fresh when `feed` became `manual`.
- **Cause.** Only instruments priced by hand had their opening price dated.
- **Fix.** Every opening price is dated when it is loaded. One that an earlier version did not date counts as old.
- **Test.** `MarkGateTest.anOpeningPriceKeepsItsDateThroughAChangeOfFeed`.
- **Cost.** 8 bytes of state for each instrument, until its feed has priced it. I first kept the date for good. That added a chunk to the simulator's snapshots and so shifted its random draws, and `FlowControlTest`'s narrow link then had two stale answers.
