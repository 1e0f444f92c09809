# A valid token got 403 while the nodes' secrets changed

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** With new certificates and a new admin token in one round of restarts, fills for another shard failed as "unknown or revoked", which no sender retries.
- **Cause:** The other shard refused the gateway's own credentials, and the gateway passed that on as its caller's fault.
- **Fix:** For a node's own client, such a refusal means that the other node is unavailable, and the message names the cause.
- **Test:** `AccessTest.aNodeWhoseOwnCredentialsAreRefusedDoesNotBlameItsCallers`.
- **Cost:** Those calls get 503 until their node has restarted too. The restarted shard must refuse it, as it holds nothing but the secrets that are being replaced.
