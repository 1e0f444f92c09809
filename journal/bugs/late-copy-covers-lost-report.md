# A FIX copy stood in for the seconds before its Logon

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** The main copy broke with a fill on its way, and the backup logged on 1.5 s later. The account held 100 shares for 1,000 with no flag.
- **Cause:** `Coverage.update` dated a copy from 4.25 s before its Logon, even one that began a new sequence.
- **Fix:** A [proved span](../proved-spans.md) begins at the Logon.
- **Test:** `ProvedHoursTest.aCopyThatLogsOnJustAfterTheOtherFailedDoesNotStandIn`.
- **Cost:** A copy that fails within a second of the other's Logon is not stood in for.
