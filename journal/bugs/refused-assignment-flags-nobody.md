# A refused assignment flagged nobody

- **Found by:** A tester of identities and storage (a model).
- **How it showed:** With suspense full, an assignment of defined puts was refused, and its account lacked 1,000 shares with no flag.
- **Cause:** `Deliveries` returned the refusal itself, even for one that only passes through suspense for its check.
- **Fix:** Such a one uses the reserve, and any other is refused through `Repeats.refuse`. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.whatFindsSuspenseFullFlagsUntilItIsBookedOnce`.
- **Cost:** None.
