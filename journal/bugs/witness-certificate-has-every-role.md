# A witness's certificate had every role

- **Found by:** a developer (a model), by reading what a node's certificate allows.
- **How it showed:** The client port took any certificate of the cluster's authority for a node's. So a witness's host, which is not even given `node.token`, could issue tokens.
- **Cause:** The check was older than witnesses.
- **Fix:** The certificate must name one of the cluster's nodes.
- **Test:** `ConnectionTest.aWitnessesCertificateIsNoCredentialAtTheClientPort`.
- **Cost:** None.
- **Left:** a node's certificate still has every role. [api-tokens.md](../api-tokens.md) says why.
