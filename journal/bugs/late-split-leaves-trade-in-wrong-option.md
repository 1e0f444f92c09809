# A late split left a trade in the wrong option of the firm's own naming

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A trade in the 100 put, after a split and before its loading, stayed in the put that became the 50.
- **Cause:** Only the loss of an OSI name looked for such trades.
- **Fix:** Any conversion after which the old symbol no longer finds the option flags those who have traded it since, as `late_split`.
- **Test:** `OsiNamesTest.aLateSplitFlagsATradeThatMayHaveFoundItsOptionByTheOldStrike`.
- **Cost:** Trades under the option's own name are flagged too, as the shard can't tell them apart.
