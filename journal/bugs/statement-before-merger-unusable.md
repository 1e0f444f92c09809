# A statement from before a merger could not be booked

- **Found by:** a tester of the back office (a model).
- **How it showed:** `--apply` failed with "instrument is empty".
- **Cause:** The merged stock had no name, and its shares stayed in the buyer.
- **Fix:** The comparison takes the merger back. An account that still differs is held back, and the rest are booked.
- **Test:** `StatementApiTest.aMergerHoldsBackOnlyTheAccountsThatItLeavesInDoubt`.
