# A full shard refused fills, and its answers were fresh

- **Found by:** A reader of the project's own records (a model).
- **How it showed:** A fill of 900 got 503, and its account had no flag.
- **Cause:** The refusal comes before the journal, where doubts are kept.
- **Fix:** While a shard refuses for room, each of its answers is stale, with the reason `shard_full`. A sender holds its later fills behind a refused one, so no account can be spared.
- **Test:** `FullHeapIT`.
- **Left:** The mark ends with the shortage. A fill that has not been sent again by then is like any that has not been sent.
- **Cost:** One more byte in a reply's envelope.
