# A long call got 503 each time on slow nodes

- **Found by:** a checker of the tests (a model), when `LongCallTest` failed on a busy machine.
- **How it showed:** With nodes that ran for a tenth of the time, a call of 100,000 accounts failed three times, although rows were being saved all along.
- **Cause:** The client cuts a list into batches at once, and each batch's timeout ran from then, through its wait behind the others.
- **Fix:** A batch's timeout counts from when a batch of the same list was last answered. The queue ends an overdue call wherever it stands, so one that waits behind a long list still ends in time.
  At the HTTP port, calls of over 8,192 rows have a client of their own [for each role](long-fills-wait-behind-a-load.md), so that short ones pass them. Without that, the script of colliding names still failed on a busy machine.
- **Test:** `LongListTest`, and `LongCallTest.aFillPassesTheRestOfALongCallOfFills`.
- **Not chosen:** Counting from any answer of the shard. It is less code, but a single fill could then wait for as long as other callers' lists take, and inputs are promised an answer in 4 s.
- **Cost:** A call that advances has no bound on its whole time. Another long call of the same role that waits behind it for 4 s gets 503. A node has two more clients.
