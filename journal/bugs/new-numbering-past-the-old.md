# A new numbering that had passed the old went unseen at another node

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The flag ended, and A lacked 900 shares for good.
- **Cause:** The shard compared only numbers.
- **Fix:** A connection takes up an earlier one only by its last report. A report under a number that had held none shows a new numbering too. See
  [the design](../session-progress.md).
- **Test:** `FailoverTest.aNewNumberingThatHasPassedTheOldIsALossAtAnyNode`, `SessionsTest.aNewNumberingIsALossUnlessTheFirstCopyGoesOn`.
- **Cost:** That of the design.
