# Many lists at once ended the node

- **Found by:** A tester of the HTTP API under load (a model).
- **How it showed:** 64 first pages, with 120,000 accounts short, ran the heap out.
- **Cause:** Each list has the ledger collect every account in shortfall, and 64 could do so at once.
- **Fix:** Lists take turns among themselves, apart from the heavy queries.
- **Test:** `ManyListsTest`.
- **Cost:** Lists that are asked for together are answered one after another.
