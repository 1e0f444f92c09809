# A quiet shard never took the new version

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** All three nodes were upgraded with no feed or trade arriving. The shard stayed on the old version, and answered each input with a new field as unavailable.
- **Cause:** `Intake` added the activation only to an entry that it made for another reason.
- **Fix:** A version that is due is itself a reason to propose an entry.
- **Test:** `QuietUpgradeTest`.
- **Cost:** None that we know of.
