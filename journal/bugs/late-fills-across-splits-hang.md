# Late fills in a stock with 1,000 splits hung a shard

- **Found by** a tester of limits (a model), on a real cluster.
- **Showed** as no answers for over 30 s, and again after a restart.
- **Cause.** Each fill scanned all its past lots at each split.
- **Fix.** A lot's past is read and written once for each fill. That still leaves 65 million steps for one call, so a new fill from before more than 32 splits is refused, and flags its account.
- **Test.** `ActionOrderTest.aFillFromBeforeTooManySplitsIsRefusedAndFlagsItsAccount`
