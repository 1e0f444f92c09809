# A refused feed message moved prices

- **Found by:** A tester of the clients (a model).
- **How it showed:** The last of 5,000 ticks was negative. The reply was 400, the first 4,096 counted, and the corrected message got 409.
- **Cause:** A node checked and took each part alone.
- **Fix:** `MessageParts` holds a raw message's parts until the last, and all are checked first. If one shard refuses what another took, the call fails as unavailable.
- **Test:** `OutcomesTest.aRefusedFeedMessageOfManyPartsChangesNoPriceAndUsesNoNumber`.
- **What failed:** Sending the doubtful ticks first needs no memory, but must wait for the first part's outcome, which breaks the order of pipelined messages.
- **Cost:** A long raw message counts only once it is whole. A node holds about 4 million ticks of unfinished messages, and a longer one gets a gap. `FeedPublisher` is not affected.
