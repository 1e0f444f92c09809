# A late split passed over a correction that the statement lacked

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -35921).
- **How it showed:** A statement agreed, a trade from before it was corrected, and then came a split from between the two. The account held 50 for 62, with no flag.
- **Cause:** A split leaves an account as it is if its statement covers it, but the correction was in the old shares and in no statement.
- **Fix:** Such an account is flagged `bust_after_statement` until a later statement.
- **Test:** `MayBeStatedTest.aLateSplitThatAStatementCoversFlagsATradeThatWasCorrectedSince`.
