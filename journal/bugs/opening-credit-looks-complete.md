# An account that opened with a credit looked complete before its positions

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Equity was 510,000 for 10,000.
- **Cause:** Only a debit was flagged.
- **Fix:** A credit that comes with a cut-off is too.
- **Test:** `MayBeStatedTest.aCreditAwaitsItsPositions`.
- **Cost:** An account that really holds only cash is flagged until its first statement, fill or position of 0. Ending that with the load of any positions would hide a second file.
