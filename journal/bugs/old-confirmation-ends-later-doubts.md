# An old confirmation ended later doubts

- **Found by:** A tester of the back office (a model).
- **How it showed:** A confirmation from before a special dividend ended `unadjusted_option`. A short call was charged 9,000 for 18,000.
- **Cause:** Its time was compared only with a jump's.
- **Fix:** `Confirmations.endDoubts` ends only the causes whose latest trouble had arisen by then. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.anAnswerToOneTroubleNeverEndsTheNext` and `EndsOfDoubtsTest.aConfirmationFromBeforeALapseClosesNoPosition`.
- **Cost:** A doubt that is raised again, as when actions are reloaded after a recovery, needs a new confirmation.
