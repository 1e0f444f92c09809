# New fields of queries reached another shard's old nodes

- **Found by:** A tester of the fixes to queries (a model).
- **How it showed:** With shard 2 on version 7 and shard 1 half upgraded, `why` across a fork got 400. So did a what-if and an export of positions at an old node's gateway.
- **Cause:** Each field was sent once the sender's own shard ran version 7, but its reader may be a node of any shard.
- **Fix:** Shard 1 activates a version last. The other shards watch its version, and leave the three fields out while that is 5 or 6.
- **Test:** `WhatIfTest.aReplyHasNoFieldThatAnotherShardsOldNodeWouldRefuse` and `UpgradeWatchTest`. The export and `why` were checked only by a script, on real nodes of both releases.
- **Cost:** Until then every shard's exports lack their accounts' doubts, as in version 6. While shard 1 is silent the fields are sent, since a lost flag is worse than a refusal.
