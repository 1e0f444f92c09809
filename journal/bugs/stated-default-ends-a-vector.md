# Stating a default ended a vector

- **Found by:** A tester of [the rules on times](../values-in-time.md) (a model), before their release.
- **How it showed:** A row gave an option the `deliverable` of 100 that it had by default. The model replaced its vector, and a requirement of 2,000 fell to 750 with no flag.
- **Cause:** `ContractTimes` compared cells, and not what the option pays.
- **Fix:** It compares what is delivered, and a first `expiry` is no change.
- **Test:** `ValuesInTimeTest.aVectorOutlastsARowThatStatesWhatWasLeftOut`.
- **Cost:** None.
