# The venue model fails on seven new seeds

- **Found by:** A tester of the core (a model), who ran `VenueRun` on some thousands of new seeds.
- **How it showed:** Six seeds end with a wrong figure and no flag, and one with a false `reset-`. None was shown on real processes. `-Dvenue.trace=true` prints a run.
- **Test:** `AnyVenueTest` has an expected failure for each of the five causes, on its first seed.

| Seeds | What happens | Cause |
|---|---|---|
| Reckless 101235, 101616 | A venue that resends nothing gap-fills reports before any has come. Its first live report comes ahead of that GapFill, and no other follows | `Numbering.onApplication` asks for a report again only if it comes when nothing is owed. The loss is told only at the next report |
| Reckless 120733, 110000 | A venue that resends nothing begins a new numbering with no Logout, and logs on with just the old one's next number. In 110000 no report had come yet | Nothing is skipped, so `Numbering.conclude` takes the numbering for the same. A reconnection of that venue that missed nothing sends the same messages |
| Unruly 202144 | Such a venue resets its numbers at one node, which dies. Its next Logon has just the next number of the numbering before | `Forerunners` goes on from the connection whose numbers are nearest. It takes that one up with no proof, though the journal shows the reset |
| Reckless 120845 | The venue loses its store, and the node dies half a second after a numbering's first report, with two later ones unsaved | The bookmark is journaled about once a second, so it had no report to check by. The GapFill was believed, as the venue had resent reports before |
| Well-behaved 202138 | A node dies just after it answers a numbering's first Logon, and again during the next Logon's resend | The journal has only the first one's opening. The second would have taken it up by the node's file. The third goes on from the second, and `Forerunners.onNoReports` hears only of missing numbers, which the first Logon's is not |
