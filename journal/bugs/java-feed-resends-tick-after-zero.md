# The Java feed went on sending the first price after a zero

- **Found by:** A tester of prices (a model).
- **How it showed:** A put was quoted at 0, and later at 0.05 and 0.35 with one time. Its mark was 0.05, fresh.
- **Cause:** The slot for prices of zero or less kept the first positive price for good, and nodes took it for a correction.
- **Fix:** That slot is sent only while it has the latest price. It also follows the main slot, for a slow node that is still owed it.
- **Test:** `TickTableTest`.
- **Cost:** None.
