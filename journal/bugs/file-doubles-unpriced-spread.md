# The day's file doubles a spread whose summary had no leg prices

Open: a fix was undone.

- **Found by:** a tester of the connectors (a model).
- **How it showed:** The legs were booked from their own reports. A file had them under the summary's ExecID, and both were saved again, with no flag.
- **Cause:** Only a summary with leg prices made its ExecID a name of its legs.
- **Tried:** On each side, such a summary's ExecID became a name of its order's oldest free leg of the same time, so that a file's row was a `duplicate` or a flagged `conflict`.
- **Why it was undone:** A second tester (a model) used a venue whose legs have their summary's ExecID. The name took the ExecID of a leg that was still to come, and that fill was lost with no flag, with no file involved. Pairing a leg first with the summary of its own ExecID does not help when the leg comes before that summary. `noSummaryTakesTheExecIdOfALegThatIsStillToCome` keeps that case.
- **Other wrong guesses:** Naming only the leg that bears the charges leaves the other side's row to be booked. A plain alias lets a bust of the summary undo one leg.
- **Weighed:** Booking the row, and flagging its account if a summary with no leg prices had its ExecID. A shard can't tell a file's row from a leg over FIX, so a venue whose legs have their summary's ExecID would be flagged on an ordinary day. So would a file that brings legs which never came.
- **Left to try:** a name that only a file's row meets, and that a report over FIX passes by.
- **Test:** the cases of `TradesSentAgainTest` with such a file are expected to fail.
