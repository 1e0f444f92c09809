# A batch that was sent again left a summary's charges in doubt

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** After a full disk, a commission had "no trade" although its legs were booked.
- **Cause:** The second plan of the batch knew the legs already, and sent the charges ahead of them.
- **Fix:** The shard keeps such charges until their leg has its name.
- **Test:** `AnySpreadTest`, whose nodes lose batches.
- **Cost:** None.
