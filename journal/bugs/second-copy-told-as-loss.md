# A second copy that returned while a shard was down was told as a loss

- **Found by:** A tester of the core (a model), with the recorder.
- **How it showed:** Every account was flagged until an operator dismissed it.
- **Cause:** While a shard can't be asked, a node answers for other nodes' connections too. Its guess at the numbering was the other copy's, and when that failed it saw a new numbering, although a resent report had shown whose it was.
- **Fix:** A numbering that is proved to be an earlier connection's is no loss of any other.
- **Test:** `TakingUpTest.aNumberingThatIsProvedToBeOneCopysIsNoLossOfTheOthers`.
- **Left:** A second copy that really begins a new numbering during the outage is still told as a loss. The absent shard may never have heard of the first copy, and then nobody else would tell it. `RenumberingTest` has an expected failure.
- **Tried and dropped:** Leaving that judgement to the shards. The false flag went, and `aShardThatWasDownForAllOfAConnectionHearsOfItsLoss` failed: that shard's accounts lacked fills with no flag.
  Not tried: holding the judgement for some seconds, until the first copy has shown that it is alive.
- **Cost:** Nothing.

**Since fixed:** each copy is now [a session of its own](../declared-sessions.md). `SecondCopyTest` has replaced the scripts and the expected failure.
