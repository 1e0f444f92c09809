# A revoked token read accounts at a cut-off node for ever

- **Found by:** the project's own manual, and shown on real processes by a tester under stress (a model).
- **How it showed:** 30 s after a revocation, a node that was cut off still answered the token's reads.
- **Cause:** A read passed if no shard answered about the token, with no limit on time.
- **Fix:** After 20 s out of touch a node's own word on an issued token has lapsed. The Java port refuses it, and the gateway needs some shard's leader to vouch for it, as for a write.
- **Test:** `TokenTest.aNodeThatHasLongBeenCutOffShowsIssuedTokensOnlyItsMetrics`.
- **Considered:** Refusing `/metrics` too. The alerts that say why a site is stale would then fall silent.
- **Cost:** With two sites dark for over 20 s, the third shows its stale figures only to `admin.token`.
