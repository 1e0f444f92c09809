# The day's file doubled a spread whose summary had no leg prices

- **Found by:** a tester of the connectors (a model).
- **How it showed:** The legs were booked from their own reports. A file had them under the summary's ExecID, and both were saved again, with no flag.
- **Cause:** Only a summary with leg prices made its ExecID a name of its legs.
- **Fix:** On each side, such a summary's ExecID becomes a name of its order's oldest free leg of the same time. A file's row is then a `duplicate`, or a flagged `conflict` if the figures differ. If the file came first, the name is the conflict.
- **Wrong guesses:** Naming only the leg that bears the charges leaves the other side's row to be booked. A plain alias lets a bust of the summary undo one leg, so the shard tells this name by the hint that it goes through.
- **Test:** `TradesSentAgainTest`, whose cases with a file failed without the fix.
- **Left:** Legs whose time is over a second from their summary's get no name, and `aFileDoesNotDoubleLegsThatHadAnotherTimeThanTheirSummary` is expected to fail. Of two legs on one side, the second's row is a `conflict`.
- **Cost:** Two more aliases in the journal for each side of such a summary.
