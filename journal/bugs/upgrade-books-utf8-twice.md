# An ExecID in UTF-8 was booked again after the upgrade

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** 200 for 100, unflagged.
- **Cause:** [Reading UTF-8](fix-account-in-utf8.md) changed identities too.
- **Fix:** Ids keep one character for each byte. The ExecID as a file spells it becomes an alias.
- **Test:** `BookerTest.anExecIdInUtf8IsKnownAsAFileSpellsItAndAsEarlierReleasesSavedIt`.
- **Cost:** Nothing.
