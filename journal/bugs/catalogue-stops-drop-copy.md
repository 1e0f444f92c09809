# A drop copy booked nothing if the catalogue did not fit in the free heap

- **Found by:** A tester of the FIX fixes (a model).
- **How it showed:** With 330,000 instruments in 768 MiB, every session was stuck for good.
- **Cause:** It asked for all the instruments in one query.
- **Fix:** It asks for 10,000 at a time.
- **Test:** `BookerTest.instrumentsAreFetchedInPartsSinceTheWholeMayNotFitInTheHeap`.
