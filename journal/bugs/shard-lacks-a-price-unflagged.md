# A returning shard answered without a price that shard 1 had

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** Shard 2 returned while shard 1 was down, and showed no shortfall for 7,500, unflagged.
- **Cause.** A silent shard was taken to have accepted nothing.
- **Fix.** A node that has started, or stood still for 5 s, marks every answer `shard_behind` until a node of shard 1 answers. Doing so whenever shard 1 is silent would make one shard's outage every shard's, so a shard that is cut off from it and stays up still assumes that nothing has changed.
- **Test.** `FirmOrderTest.aShardThatReturnsWhileTheDecidingShardIsDownVouchesForNoAnswerAndNoToken`. No test covers the pause.
- **Cost.** A node that restarts while all of shard 1 is down gives only stale answers.
