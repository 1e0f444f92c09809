# A late copy's image undid a correction

- **Found by** a tester of these fixes (a model).
- **How it showed.** The feed corrected 70 to 100, and a late image brought the 70 back at every site. Version 4 kept 100.
- **Cause.** My fix for lower corrections took any image's lower price at the journal's time for one.
- **Fix.** Only an image whose watermark has reached the journal's may correct it.
- **Test.** `OmissionsTest.onlyAnImageThatIsNotLateCorrectsTheJournal`.
- **Cost.** None.
