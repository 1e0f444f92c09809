# A dismissal that waited for a shard wrote off fills that went missing meanwhile

- **Found by:** A tester of that day's fixes (a model).
- **How it showed:** An account held 100 shares for 1,000, with no flag, once its shard had returned.
- **Cause:** To the shard that was down, the first gap had never closed, so the dismissal looked newer than it. It then wrote off every connection that it knew.
- **Fix:** A gap that grows counts as newly opened: a connection logs on or ends, or other numbers are missing. A connection that is dismissed alive has its lease from when the dismissal was given, and not from its arrival.
- **Test:** `LateDismissalTest.oneThatWaitedDoesNotWriteOffALaterConnection`, and the two after it.
- **Tried and dropped:** On paper only: carrying the serial of each connection that the first shard dismissed. A shard that is one report ahead would keep a flag that no second dismissal ends.
- **Cost:** A shard that returns may keep a gap that the others have lost, until it is dismissed again.
