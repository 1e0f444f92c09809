# A copy that carried only part of its source stood in for the whole

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A session was declared a copy, and lacked some fills. When the other failed, those went missing with no flag.
- **Cause:** The declaration was never compared with what the copies brought.
- **Fix:** A fill that one copy saves must be a repeat on the other. Bookmarks count both, and `CopyCounts` compares them. Comparing all reports was rejected, since one copy may repeat some or add order acknowledgements.
  The copy's count covers 4 s more at each end, so at a busy venue it must lack more fills than it repeats in that time. Each bust or correction that it brings first hides one too: a first test with many of those missed a copy that lacked a tenth. Nothing shows before it has lacked a fill.
- **Test:** `ProvedHoursTest.norIfItHasLackedOneOfTheOthersFills`.
- **Cost:** A session with another copy reads each batch's results three more times. Others pay nothing.
