# A what-if made an overlapping read stale

- **Found by:** A helper who was fixing the clients (a model).
- **How it showed:** A what-if that proposed an instrument with a dead feed made the same client's overlapping answer stale.
- **Cause:** A client gives its newest answer in place of an overtaken one, and a what-if's `actual` has the age of its proposal too.
- **Fix:** The reply has `without_proposal` where the two can differ, and both clients remember that one.
- **Test:** `QueryFlagsTest.aWhatIfKeepsItsProposalsAgeApartFromTheAccountsOwn`, and `test_nor_does_a_list` in Python. The Java client's part has no test of its own.
- **Cost:** One more answer in such a reply, from version 7.
- **Not chosen:** Taking the proposal's age out of `actual`, because programs check that flag before they trust `supposed`.
