# A node that was stopped sent no Logout

- **Found by:** A tester who tried public reports of other FIX engines (a model).
- **How it showed:** A venue that resets at each Logon moved to another node, and every account was flagged although nothing was lost.
- **Cause:** `FixGateway` dropped the connections, and relied on a resend.
- **Fix:** The node sends a Logout and saves all that precedes the answer. Outside the session's hours the next reset is quiet. Within them, or with none, the flag stays on purpose: a fill between our Logout and the reset is discarded, and the venue sends the same bytes either way. The Honest promise says "Where the cluster has reason to doubt a figure, the answer is `stale` or `incomplete`". A second copy avoids it.
- **Test:** `ProvedHoursTest.aNodeThatStopsLogsOutAndTheNextResetIsQuietOutsideTheHours`.
- **Cost:** A stop may take 1 s longer.
