# The bust of a summary with no leg prices flags its account

- **Found by:** a tester of the connectors (a model).
- **How it shows:** A venue busts such a summary and each of its legs. The figures are right, but the summary's bust is rejected, and the account is flagged until that is dismissed.
- **Cause:** The bust looks for `ExecID/1`, which such a summary never saves.
- **Open,** and only weighed by reading. The summary's ExecID [could name one leg on each side](file-doubles-unpriced-spread.md), chosen by order and time. But that misses a second leg on one side,
  and can be another fill's of the same second. A bust by it could undo the wrong legs, and ending the doubt by it could hide a leg that was not busted.
- **Test:** `TradesSentAgainTest.theBustOfSuchASummaryFlagsNobodyOnceItsLegsAreBusted` is expected to fail.
