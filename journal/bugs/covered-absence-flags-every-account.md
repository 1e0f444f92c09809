# A copy's gap-filled absence flagged everybody although the other copy ran

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A backup with `resends = false` logged out, missed a fill that the main copy brought, and gap-filled it.
- **Cause:** After a Logout the node declared the loss itself, and only the shards know of other copies.
- **Fix:** The node marks the skip in its bookmark. A shard opens the gap unless another copy's [proved span](../proved-spans.md) covers it.
- **Test:** `ProvedHoursTest.anAbsenceThatIsGapFilledIsALossUnlessAnotherCopyRanThroughIt`.
- **Cost:** None. If a shard is down at that Logon, the node still declares the loss.
