# An exercise under its other name was a conflict

- **Found by:** a tester of options (a model).
- **How it showed:** After a change of symbol the same row flagged a sound account.
- **Cause:** Its fingerprint holds the name as it was spelt.
- **Fix:** Stored fingerprints can't change, so each of the option's names is tried.
- **Test:** `DeliveryOrderTest.itIsARepeatUnderEitherName`.
