# After a short image, a stalled site seemed to lack nothing

- **Found by:** A rerun of the script for short images on busy cores, by a model.
- **How it showed:** A feed returned with one of 300,000 instruments. Another's holder was fresh at the old price for 24 ms, with an age of 210 ms.
- **Cause:** The leader forgot a site's list of omissions after 150 ms of silence, but kept the watermark that went with it.
- **Fix:** The list is kept for 500 ms, by when that watermark is stale.
- **Test:** `StalledReportTest`, which gave ages of 199 to 239 ms without the fix.
- **Cost:** None.
