# A reconnection forgot that a venue had gap-filled an absence

- **Found by:** a tester of the FIX connector (a model), and at the same time by reading the code for [a related bug](store-lost-as-new-numbering-is-resent.md).
- **How it showed:** The connection broke between the GapFill and the check of the last saved report. The next one failed that check, and an account held 200 for 1,000 with no flag.
- **Cause:** The bookmark had moved past the gap, so the next connection had no skip to judge.
- **Fix:** The bookmark stays before a Logon's gap until the numbering has been checked.
- **Test:** `NumberingTest.aGapFillIsJudgedByTheNextConnectionIfThisOneLeavesTheCheckUnanswered` and `aLostStoreIsALossIfTheConnectionEndsBeforeTheNumberingIsChecked`.
- **Cost:** After such a break the gap is asked for once more.
- **First form:** It held the bookmark back after every Logon, and not only after one with a gap. With it, seed 8953 of the well-behaved venue was flagged falsely, by an older fault that the other timing happened to reach:
  each shard was down for one of two connections, so the second never knew of the first, and a Logout and a new numbering came within the first's lease. That seed passes now, but the fault is open.
  `RenumberingTest.soItIsIfTheOtherShardMissesTheNext` shows it, and is expected to fail. No fix was tried. It has the cause of [two Logons that know nothing of each other](two-logons-unknown-to-each-other.md).
