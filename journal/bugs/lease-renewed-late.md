# A renewal that was held up lengthened the lease

- **Found by:** the tester who recorded clients' histories (a model).
- **How it showed:** The flag came after 6.3 s, where 5 s is promised.
- **Cause:** A renewal was dated by its arrival.
- **Fix:** It is dated from the last report that the shard had acknowledged. See [the design](../session-progress.md).
- **Test:** `SessionsTest.aRenewalThatWasHeldUpCountsFromItsProof`.
- **Cost:** That of the design.
