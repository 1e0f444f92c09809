# A returning shard honoured a revoked token

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A revoked token read fresh answers and withdrew 90,000 at a ready node.
- **Cause.** The node vouched for tokens after a second, even when it had heard that it lacked a batch.
- **Fix.** Each shard now says whether the asker's missing batches revoke a token, and every shard is asked, since any can accept a revocation. A node refuses issued tokens while it lacks one, or has not heard from shard 1 since its return. A revocation that only another shard has, while that shard is down, is still unknown to it: refusing tokens while any shard is down would spread every outage.
- **Test.** `FirmOrderTest.aShardThatKnowsItLacksARevocationRefusesJustThatToken`.
- **Cost.** A node that restarts while all of shard 1 is down takes only the admin token. Each node asks every other shard once a second.
