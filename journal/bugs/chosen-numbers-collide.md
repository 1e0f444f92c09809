# A sender could choose numbers that collide

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** It was not reproduced on a cluster. Two tables of recent fills hashed sequence numbers with no key, so chosen numbers would all share one chain.
- **Cause:** Their hashes were public.
- **Fix:** `OriginalTable` and `PageSlots` each mix in a random secret. Neither is stored or iterated, so replicas still agree.
- **Test:** `OriginalsTest.numbersThatCollideInOneTableAreSpreadOutInAnother`. `PageSlots` has no test of its own for it.
- **Cost:** One exclusive-or for each look-up of a page, and one more multiplication for each original that is linked. It was not timed.
- **Left:** one ExecID under 256 sources of one account still costs 256 reads. Stopping at the first match would not help, as the sender can make none match.
