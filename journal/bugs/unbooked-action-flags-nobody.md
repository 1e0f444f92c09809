# A corrected or refused action flagged nobody

- **Found by** a tester with vendors' files (a model), on a real cluster, and a property test of a week in random orders, written by a model.
- **Showed** as equity of 47,000 for 22,000 after a split that had been put off.
- **Cause.** Only the sender heard of the conflict or the refusal.
- **Fix.** `Disputes` flags all who have held the instrument, in every shard, until the action is saved or the instrument confirmed.
- **Test.** `ActionOrderTest.anActionThatIsNotBookedFlagsAllWhoHaveHeldTheStockUntilItIsConfirmed`
- **Wrong guess.** I first raised the doubt at each refusal that seemed to need it. The property test showed that any true action can meet any refusal, so now all do but copies.
- **Cost.** A new kind of input. A refusal now waits for every shard, as an accepted action does.
