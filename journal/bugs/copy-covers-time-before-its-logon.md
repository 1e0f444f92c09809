# A FIX copy hid messages that were queued before its Logon

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** The main copy logged out and queued a fill. After the backup had logged on, it returned with a gap that it never resent. Nobody was flagged.
- **Cause:** A session that was logged out counted as saved until now.
- **Fix:** It is saved only to the end of its [proved span](../proved-spans.md).
- **Test:** `ProvedHoursTest.norForMessagesThatWereQueuedBeforeItsLogon`.
- **Cost:** None.
