# An OSI symbol was read by today's strikes

- **Found by:** A tester of the back office (a model).
- **How it showed:** After a split, yesterday's execution with no time, a correction and a statement by HTTP reached the old 80 put for the old 40 put.
- **Cause:** The senders ignored `trade_date` and a statement's `as_of`, and took a correction's own time.
- **Fix:** `OsiNames.ofItsTime` gives the time that the shard will use. A correction in a file or a call is refused if its symbol meant two contracts on its trade date. See [the design](../names-and-joins.md).
- **Test:** `OsiNamesTest.aRowUsesTheStrikesOfItsTradesTime`, `NamesInCallsTest`, `NamesInFilesIT`.
- **Cost:** Such a correction must name its contract.
