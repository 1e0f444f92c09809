# A venue that had never answered a TestRequest was taken to be alive

- **Found by:** A reader of the project's own records (a model).
- **How it showed:** Its link died with no sign, and 7 s later an account held 100 shares for 1,000, with no flag. So it was for any venue whose very first connection died before its first answer.
- **Cause:** For such a venue the proof was simply the present time.
- **Fix:** Its proof is the last message that came. After 2.5 s of silence it is asked to resend its Logon, which any engine answers with a GapFill, so an idle one stays unflagged.
- **Test:** `SilenceTest.aVenueThatHasNeverAnsweredAnythingIsFlaggedWhileItIsSilent`. The idle venue of `aLogoutOrAnIdleSessionFlagsNobodyAndALiveConnectionIsNotDisplaced` now answers that request, and still no TestRequest.
- **Cost:** A program that answers neither request flags every account while it is silent for over 4 s. Nothing can tell it from a dead link.
