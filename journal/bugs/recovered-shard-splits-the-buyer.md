# Loading a merger again into a recovered shard split the buyer

- **Found by** a tester of the operator's tools (a model), on a real cluster.
- **Showed** as the buyer's holders with four fifths of their shares.
- **Cause.** A repeated split was carried under the stock's present symbol, and a shard's own verdict was thrown away.
- **Fix.** It is carried under the name that was sent. A carried action that does not hold is disputed there.
- **Test.** `ReturningShardTest.aShardThatLostAMergerGetsItRightWhenItIsLoadedAgain`
