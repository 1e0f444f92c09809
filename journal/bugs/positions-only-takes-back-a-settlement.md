# A statement of positions alone took back a settlement

- **Found by:** a tester of the back office (a model).
- **How it showed:** Calls were settled the morning after they expired. That evening's statement lacked them, and was applied with `--positions-only`. Equity was 100,000 for 200,000, with no flag. In the other order the settlement paid nothing.
- **Cause:** A settlement is dated by its arrival, so the calls were a break. Taking them out takes out their proceeds, and there was no cash break to put those back.
- **Fix:** Without cash, a contract that had expired and has been settled is no break. One that may have turned into cash, such as a stock that was settled since, holds the breaks back. One that left before its expiry date is taken out as before.
- **Test:** `PositionsOnlyTest`.
- **What failed:** The first fix took a contract for expired all through its last day. A tester of that change (a model) transferred one out that morning, and the account kept its settlement. Before 20:00 UTC the breaks are now held back.
- **What failed next:** A tester of clients (a model) got past it three ways: calls that were settled early with their stock, index calls whose index had fallen below the strike since, and a future with a final price still to come.
  Any unsettled contract whose date has come now holds the breaks back, whatever the marks, and so does one that was settled early or whose underlying has been.
- **Cost:** An option that expires worthless must have its expiry loaded before a statement of positions alone is booked.
- **Weighed:** Dating a settlement by the expiry date would refuse each statement that still lists the contract that evening.
