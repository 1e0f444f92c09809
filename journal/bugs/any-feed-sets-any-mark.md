# One feed's token could set any instrument's mark

- **Found by** the project's own manual, and shown by a tester of the guards (a model).
- **Showed as:** a message of the feed `bonds` took a stock of `main` from 100 to 70.
- **Cause:** ticks were taken from any feed, and tokens had no feeds.
- **Fix:** a token may name its feeds. A new token's tick for an instrument of another feed than its message's is passed over, unless it names that feed too.
- **Test:** `ScopeTest.aFeedsTokenPricesOnlyItsInstruments`.
- **Tried and dropped:** refusing the whole message, which would stop a feed whenever one of its instruments is given to another.
- **Cost:** see [what followed](passed-over-tick-silently-stale.md).
