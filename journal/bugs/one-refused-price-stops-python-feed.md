# One refused price made the Python feed's every holder stale

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** After a negative price for one stock, the whole feed was late until that stock's next price.
- **Cause:** HTTP refuses a message whole, and the example sent the same tick again in each image.
- **Fix:** The example leaves that tick out of its images, so only its holders are stale.
- **Test:** `TaskPagesIT`, on the page of that feed.
- **Left:** Thousands of late ticks at once, or a node that lags, still age a whole feed, which is the safe side. [late-ticks.md](../late-ticks.md) has what flagging each one cost.
