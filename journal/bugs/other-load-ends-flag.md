# Another program's load ended the flag of one that had died

- **Found by:** A tester of that day's fixes (a model).
- **How it showed:** Half of a hedged book was loaded. Two openings from another program then made its false shortfall look complete.
- **Cause:** Any later load was taken for another attempt at the earlier one.
- **Fix:** Each load ends its own flag. It ends an earlier one's only if it brings the first holding that came during that one, or if none came.
- **Test:** `OpeningsTest.aLoadOfOtherPositionsEndsOnlyItsOwnFlag`.
- **Wrong guess:** A fingerprint of the rows in the notice. `LoadNotices` does not know its rows, and a corrected file would never match.
- **Cost:** An attempt that sends only the rows that are left no longer ends the flag.
