# A caller behind a proxy counted as being on the node's host

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** A node that had missed the revocation of `admin.token` let it read and attest from any caller whose address was the host's own.
- **Cause:** The proof of being on the host was an address.
- **Fix:** With TLS, the proof is the node's own key. A client with the admin token shows it if its folder has it, and is still judged by its token. HTTP callers have no such proof. A cluster without TLS has one host, and there the admin token gives the nodes' secret anyway.
- **Test:** `TokenTest.aNodeThatIsAloneTrustsTheAdminTokenOnlyFromItsOwnHost`, which no longer fakes an address.
- **Cost:** Over HTTPS, such a node shows the admin token only its status and metrics, even on its host.
- **Left:** those two stay open to a revoked token, as every restarted node must be able to say why it is not serving. `aNodeThatIsAloneRefusesARevokedAdminToken` is expected to fail.
