# Conflicting cash ended its original's flag

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** A fee under a dividend payment's number ended `no_purpose`. Cash was 2,000 too high.
- **Cause:** Any verdict of `duplicate` passed on the purpose, even a provisional or an unsure one.
- **Fix:** Only a sure repeat does. One whose original is in the fill index is journaled again with that original. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.cashThatMayBeNewGivesItsPurposeToNoOtherMovement`.
- **Cost:** Resent cash with a purpose takes a second position if its original is no longer in memory.
