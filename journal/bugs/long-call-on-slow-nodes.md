# A long call got 503 each time on slow nodes

- **Found by:** a checker of the tests (a model), when `LongCallTest` failed on a busy machine.
- **How it showed:** With nodes that ran for a tenth of the time, a call of 100,000 accounts failed three times, although rows were being saved all along.
- **Cause:** The client cuts a list into batches at once, and each batch's timeout ran from then, through its wait behind the others.
- **Fix:** A batch's timeout counts from when a batch of the same list was last answered. The queue ends an overdue call wherever it stands, so one that waits behind a long list still ends in time.
- **Test:** `LongListTest`.
- **Not chosen:** Counting from any answer of the shard. It is less code, but a single fill could then wait for as long as other callers' lists take, and inputs are promised an answer in 4 s.
- **Cost:** A call that advances has no bound on its whole time. One that waits behind it for 4 s gets 503.
