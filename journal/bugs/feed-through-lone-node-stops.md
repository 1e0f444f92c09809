# One shard's outage stopped an HTTP feed for the others

- **Found by:** A tester of the clients (a model).
- **How it showed:** A feed with an issued token sent to shard 1's nodes. When two of them died, shard 2's answers turned stale too.
- **Cause:** A node that is cut off lets an issued token only read. The gateway refused the message before it asked another shard's leader about the token.
- **Fix:** A call with the role `prices` waits for a leader's word, as a FIX report does. If no leader answers within 1.5 s, it is refused as before.
- **Test:** `TokenTest.aNodeThatHasLostItsPeersPassesOnAFeedWhoseTokenALeaderClears`.
- **Cost:** At such a node, each message waits for one question to the shards.
- **What failed:** With no leader, the first version waited 10 s and gave another error, which an older test of `TokenTest` caught.
- **A regression:** A tester of this fix (a model) cut one site off from a handler that posts to the three in turn. That site held every message for 2 s, and 89 of 100 reads at a healthy site were stale.
  Once no leader has answered for a second, the node now refuses at once, and goes on asking in the background. Such a handler still waits once, for 1.5 s, as the cut begins.
  The test is `TokenTest.aNodeThatHearsNoLeaderComesToRefuseAFeedWithoutWaiting`.
  `CutOffFeedTest` is expected to fail for the wait that is left.
