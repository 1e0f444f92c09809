# A reconnection forgot that a venue had gap-filled an absence

- **Found by:** a tester of the FIX connector (a model), and at the same time by reading the code for [a related bug](store-lost-as-new-numbering-is-resent.md).
- **How it showed:** The connection broke between the GapFill and the check of the last saved report. The next one failed that check, and an account held 200 for 1,000 with no flag.
- **Cause:** The bookmark had moved past the gap, so the next connection had no skip to judge.
- **Fix:** The bookmark stays before a Logon's gap until the numbering has been checked.
- **Test:** `NumberingTest.aGapFillIsJudgedByTheNextConnectionIfThisOneLeavesTheCheckUnanswered` and `soItIsIfTheConnectionEndsBeforeTheNumberingIsChecked`.
- **Cost:** After such a break the gap is asked for once more.
