# A dismissed report was booked when it was resent

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** It had been booked by hand, so A held 1,800 for 900.
- **Cause:** The dismissal kept no identity.
- **Fix:** It keeps one. A failover also no longer asks for the day again.
- **Test:** `BookerTest.aDismissedReportIsNotBookedWhenItComesAgain`.
- **What failed:** A later copy is a conflict, and not a silent duplicate: an operator who dismissed the report in order to load it from a file would
  lose it unseen.
- **Cost:** Nothing.
