# A lookup file that was cut short under a running node ended the process

- **Found by** a tester of the core (a model).
- **Showed as:** an `InternalError`, where other damage to that file is repaired.
- **Cause:** its filter is mapped, and the JVM reports a page that has gone with that error.
- **Fix:** the replica treats it as any other damage to its store. It starts again within the process, and makes the file anew.
- **Test:** `TextIdentitiesIT.aLookupFileThatIsEmptiedUnderARunningNodeIsMadeAgain`.
- **Cost:** none.
