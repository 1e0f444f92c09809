# A confirmation ended the doubt about a later dividend

- **Found by:** A reviewer of the causes (a model).
- **How it showed:** A confirmation dated between two refused dividends ended the doubt about both.
- **Cause:** An instrument's doubt kept only the position of its first trouble.
- **Fix:** It also keeps the time of its latest, and an earlier confirmation leaves it. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.anAnswerToOneTroubleNeverEndsTheNext`.
- **Cost:** Eight bytes for each such doubt.
