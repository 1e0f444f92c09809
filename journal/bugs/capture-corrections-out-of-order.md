# Corrections with their trade's time stood in the order of their names

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 900 stood for 150.
- **Cause:** A capture's TransactTime is its trade's, so all tied.
- **Fix:** Such a correction is dated by its first sending, and its number breaks a tie.
- **Test:** `BookerTest.correctionsThatRepeatTheTradesTimeStandInTheOrderOfSending`.
- **What failed:** A venue that keeps one TradeReportID and time, and corrects a trade back to an earlier correction's very figures, is still taken to
  repeat that one.
- **Cost:** Nothing.
