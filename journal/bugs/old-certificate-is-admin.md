# A replaced key still had the admin role

- **Found by** the project's own manual, and shown by a tester of the guards (a model).
- **Showed as:** after a renewal and a restart of every node, an old key opened the client port with no token.
- **Cause:** any certificate of the authority stood for a node.
- **Fix:** one that is older than the host's `ca.crt`, which each renewal makes again, must come with the nodes' secret. So nodes still restart one at a time. The peer port refuses it once that peer has shown its new one.
- **Test:** `ConnectionTest.tellsAReplacedCertificateFromThePresentOne`, `PeerMeshTest.aReplacedCertificateWorksOnlyUntilItsNodeHasShownTheNewOne`.
- **Cost:** none. A node that restarts while a peer is down takes that peer's old certificate until the peer is back, and clients still trust an old certificate at a node's address.
