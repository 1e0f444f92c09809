# A node that restarted while a peer was down took that peer's replaced certificate

- **Found by** a reader of the project's own records (a model).
- **Showed as:** an old key was admitted at the peer port until its node came back.
- **Cause:** which peers had shown a renewed certificate was kept only in memory.
- **Fix:** the date of each peer's newest certificate is kept in `NAME.peer-certificates`, beside the node's other notes in the cluster's folder, so it outlasts the data folder too.
- **Test:** `PeerMeshTest.aNodeThatRestartsWhileAPeerIsDownStillRefusesItsReplacedCertificate`.
- **Considered:** refusing every old certificate at a node that has no such file. A machine that is replaced during a renewal could then reach neither peer.
- **Cost:** a node can't go back to its old certificate. A new machine that is not given the file takes an old one until it has met that peer.
