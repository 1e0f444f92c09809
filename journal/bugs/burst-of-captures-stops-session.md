# A burst of trade captures stopped its session

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** After 20,000 captures of four legs the node retried a message of 18 MB for ever.
- **Cause:** `Sightings.fetch` put a whole batch's ids in one query.
- **Fix:** A query has at most 2,048 ids, and a batch's queries are sent together.
- **Test:** `SightingsTest`.
- **Cost:** None.
