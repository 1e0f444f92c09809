# A recovery from an old backup refused all later terms

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** After a recovery from a backup of 0.5.0, resent changes were `superseded`, and an account needed 25,000 for 100,000.
- **Cause:** The journal took version 6 again, and dated all stored terms at that moment.
- **Fix:** An activation that goes on to version 7 dates them at the journal's last input. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.termsFromABackupAreDatedByItsLastInput`.
- **Cost:** None.
