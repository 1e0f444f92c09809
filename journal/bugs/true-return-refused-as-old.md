# A rate that was raised and lowered again was refused

- **Found by:** a tester who ran the recorder of clients' histories (a model).
- **How it showed:** Its desk moves a rate up and down with whole rows. Each return was refused as an old file's, and the holders kept the wrong rate with no flag. Release 0.4.0 took them.
- **Cause:** The [fix for old files](old-terms-come-back.md) refused any whole row that brought back a replaced term. A true return can be the same bytes.
- **Fix:** Every row is applied. One that may be an old file's flags `old_terms`. [The design](../old-terms.md) says which.
- **Tests:** `OldTermsTest`.
- **Wrong guess:** I let each shard judge the row. For a stock that has split it is carried without its own price, so only shard 1 flagged it. That shard now carries its verdict.
- **Cost:** An old file is flagged, and no longer kept out. There is one more kind of journal entry, and one more part in snapshots.
