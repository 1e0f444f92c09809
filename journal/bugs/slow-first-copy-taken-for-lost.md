# A first copy that was far behind was taken for lost

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** A burst came just as the second copy logged on. Both stayed up, and `reset-VENUE` flagged every account until it was dismissed.
- **Cause:** The first copy's reports waited behind its fills for longer than its lease, and that judgement was never taken back.
- **Fix:** It is taken back once the first copy proves to have been alive after the second's Logon, unless the gap stands for another loss too.
- **Test:** `SessionsTest.aFirstCopyThatWasOnlyFarBehindTakesTheLossBack` and `aLossThatAThirdNumberingHasAddedToIsNotTakenBack`.
- **Cost:** A field in version 5's snapshots. The flag still shows while the first copy is behind.
