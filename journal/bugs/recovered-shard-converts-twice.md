# A recovered shard converted terms, vectors and overrides twice, or not at all

- **Found by:** a tester of the operator's tools (a model), with four scripts.
- **How it showed:** shard 2 came back from a backup older than a split, and the files were loaded again in the manual's order. A strike was 22.50 for 45, a contract delivered 121 shares for 110, a requirement was 5,229.95 for 6,000, and an override was 110 for 55. Nothing was flagged.
- **Cause:** shard 1 carries an old row in its present shares, and nothing said so. A shard that lacked the split converted it again. A repeated override was carried with the time of its resending.
- **Fix:** [a carried input names its actions](../carried-inputs-name-their-actions.md). A repeated override is carried as it stands, and so is one from before a repeated split, ahead of that. If shard 1 itself has lost an override, nothing has its first time, so one that is nearer to the old shares' price flags the holders.
- **Test:** `RecoveredShardTest`.
- **Cost:** a carried row of an instrument that has split is larger, by its former terms for each of up to six actions. Carried batches and snapshots of version 5 have a new part.
