# The venue model fails on seven new seeds

- **Found by:** A tester of the core (a model), who ran `VenueRun` on some thousands of new seeds.
- **How it showed:** Six seeds end with a wrong figure and no flag, and one with a false `reset-`. None was shown on real processes. `-Dvenue.trace=true` prints a run.
- **Test:** `AnyVenueTest` has one for each of the five causes. The first and third are fixed, and the others are expected failures.

| Seeds | What happens | Cause |
|---|---|---|
| Reckless 101235, 101616 | A venue that resends nothing gap-fills reports before any has come. Its first live report comes ahead of that GapFill, and no other follows | `Numbering.onApplication` asks for a report again only if it comes when nothing is owed. The loss is told only at the next report |
| Reckless 120733, 110000 | A venue that resends nothing begins a new numbering with no Logout, and logs on with just the old one's next number. In 110000 no report had come yet | Nothing is skipped, so `Numbering.conclude` takes the numbering for the same. A reconnection of that venue that missed nothing sends the same messages |
| Unruly 202144 | Such a venue resets its numbers at one node, which dies. Its next Logon has just the next number of the numbering before | `Forerunners` goes on from the connection whose numbers are nearest. It takes that one up with no proof, though the journal shows the reset |
| Reckless 120845 | The venue loses its store, and the node dies half a second after a numbering's first report, with two later ones unsaved | The bookmark is journaled about once a second, so it had no report to check by. The GapFill was believed, as the venue had resent reports before |
| Well-behaved 202138 | A node dies just after it answers a numbering's first Logon, and again during the next Logon's resend | The journal has only the first one's opening. The second would have taken it up by the node's file. The third goes on from the second, and `Forerunners.onNoReports` hears only of missing numbers, which the first Logon's is not |

## Fixed

- **The report ahead of the GapFill.** `Numbering.conclude` now asks for the last report again whenever a skip is unproven, whichever came first. That costs one repeat.
- **The Logon that may be of either numbering.** With no resent report for proof, a connection is not taken up if this node has since had an open one that logged on with number 1. The shards then open `reset-COMPID`.
  It does not cover a venue that returns at another node than that of the reset, where the other connection may be a second copy, or a reset of which only the opening is journaled. No seed has shown either.

Seeds 1000 to 2999 pass with both, in the three conducts and with spreads.

## Open

- **The old next number.** Weighed, and not run: a loss whenever the last report is gone, even if nothing is skipped. Every clean reconnection of a venue that resends nothing would then flag every account. In 110000 there is not even a report to be gone.
- **The first report in no bookmark.** Tried: `Link.tick` reports at once when the bookmark first has a report. Seed 120845 and nine pinned seeds then pass, and nothing else was run.
  It was dropped because it only narrows the window, and shifts the timing of every session. Seed 202144 passes with it too, so a passing seed proves little.
  Closing the window takes the report's fingerprint in the same input as its fill.
- **The false `reset-`.** Not tried. Its cause is read from the trace and the code.

**Since fixed:** the old next number, the reset at another node and the first report in no bookmark. See [declared sessions](../declared-sessions.md).
