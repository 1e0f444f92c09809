# A returning shard let an option lapse in the money

- **Found by** a tester of the operator's tools (a model), on a real cluster.
- **Showed** as a writer with no shortfall and no flag.
- **Cause.** Each shard judged the settlement by its own marks.
- **Fix.** Shard 1's judgement is carried with it.
- **Test.** `ReturningShardTest.anOptionThatLapsedInTheMoneyStaysOpenThoughTheShardMissedTheClose`
