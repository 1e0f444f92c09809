# A copy put back an old price of an instrument that it no longer had

- **Found by:** `AnyCopyTest`, run on thousands of seeds by the developer of the price desk (a model).
- **How it showed:** An old price replaced the journal's, and was fresh under another copy's watermark.
- **Cause:** A dispute was upheld although the copy's image had since left the instrument out, or the copy had begun to replay.
- **Fix:** A dispute is upheld only for a copy that still names the instrument and has not fallen behind.
- **Test:** `AnyCopyTest.soItIsWithWholeSecondsOnSeedsThatOnceFailed`.
- **Cost:** None.
