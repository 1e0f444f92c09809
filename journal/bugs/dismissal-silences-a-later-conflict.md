# A dismissal silenced a later conflict

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** After one day's conflict was dismissed, the next day's assignment under that number was dropped with no flag.
- **Cause:** A dismissed reason is not raised again, and it lacked the input's time and a delivery's content.
- **Fix:** The reason holds both, and the figures that a bust restates. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.anAnswerToOneTroubleNeverEndsTheNext`.
- **Cost:** A conflict that was dismissed under version 6 flags once more if it is resent.
