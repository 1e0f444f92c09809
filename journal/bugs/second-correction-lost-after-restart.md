# A second correction was lost across a restart

- **Found by** a tester of these fixes (a model).
- **How it showed.** After 100, 95, a restart and an image of 70, all with one time, the 95 stood.
- **Cause.** The 95 was journaled a nanosecond later, and an image was compared only with a tick of exactly its time.
- **Fix.** It is compared with a tick of up to a microsecond later. If that is a price that a dividend lowered, the ledger lowers the image's again.
- **Test.** `OmissionsTest.onlyAnImageThatIsNotLateCorrectsTheJournal`.
- **Cost.** None.
