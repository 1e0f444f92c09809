# A venue that builds its resent reports anew was flagged after a Logout

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** One field of each copy differed. No number was missing, and every account was flagged. It came with [the fix of a lost store](store-lost-as-new-numbering-is-resent.md).
- **Cause:** The last report seemed to be gone, so the GapFill over the first Logon counted as a loss.
- **Fix:** The bookmark also has a hash of what names that report's trade. If the copy has the same, all is still asked for again, but the GapFill is believed.
- **Test:** `NumberingTest.aReportThatIsBuiltAnewForItsResendIsNoLoss`.
- **Cost:** A field in version 5's bookmark. The node's own file lacks it, so such a venue is flagged once at the upgrade. As in 0.4.0, it is also flagged if it comes back with no Logout.
