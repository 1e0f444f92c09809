# A recovered parent gave its child a past that was not its own

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1 was recovered from a backup that was older than a reshard. A true statement then had breaks in its child, and `reconcile --apply` left 10 shares of 100, with no flag.
- **Cause:** A child asked its parent about the time before their fork by position alone, and a recovered shard uses lost positions again.
- **Fix:** Each recovery keeps the last position that it did not lose. After each answer the child compares the parent's recoveries with its own, and refuses a question that reaches past the first one that only one of them has. Earlier positions are still answered. Asking the parent where it was at the fork's time was dropped, as it rests on clocks.
- **Test:** `ForkFilesIT.aParentThatLostTheirSharedPastDoesNotAnswerForIt`. Its first version waited for positions to pass by themselves, which they don't.
- **Cost:** One more round trip for such a question. A statement from before that fork is refused, so use a later one.
