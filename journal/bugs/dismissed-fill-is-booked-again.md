# A dismissed fill was booked again

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** A refused fill was booked by hand and dismissed. Its resend was saved too.
- **Cause:** A dismissal kept only text identities.
- **Fix:** It takes the number too, so the resend is a conflict. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.whatFindsSuspenseFullFlagsUntilItIsBookedOnce`.
- **Cost:** None.
