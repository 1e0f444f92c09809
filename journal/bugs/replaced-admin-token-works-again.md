# A revoked `admin.token` worked again once it had been replaced

- **Found by:** A tester of the security fixes (a model).
- **How it showed:** After the manual's steps for replacing the token, commands from an old copy of the cluster's folder succeeded. The release before refused them.
- **Cause:** The [proof of a host](proxy-counts-as-own-host.md) made the client show a node's key. The node took any caller with a key for a node, unless its token was the present `admin.token`.
- **Fix:** The client's greeting says that its key proves only its host, so it is always judged by its token. Requiring the nodes' secret with the key was rejected, as nodes differ in it while the token is replaced.
- **Test:** `TokenTest.anEarlierAdminTokenIsRefusedThoughItsFolderHasTheNodesKeys` and `ConnectionTest.anAdministratorsKeyProvesItsHostAndDoesNotMakeItANode`.
- **Left:** Whoever holds a key can still [pose as its node](../api-tokens.md#a-nodes-own-rights). A node that has not been upgraded ignores that part of the greeting.
