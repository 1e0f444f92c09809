# A booked fill kept its refusal's flag

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** A refused fill was resent and saved, and its account still said that it could not be booked.
- **Cause:** Only reports that came as records ended such a doubt.
- **Fix:** Fills in batches, cash and deliveries end it too. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.whatFindsSuspenseFullFlagsUntilItIsBookedOnce`.
- **Cost:** While such a doubt is open, numbered fills are judged row by row, with one more probe each.
