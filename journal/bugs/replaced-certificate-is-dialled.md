# A node with a replaced certificate was still linked to, if it was the one dialled

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** after a complete renewal, a process with c1's old key got the journal and served.
- **Cause:** only the end that accepts checked for a replaced certificate.
- **Fix:** the end that dials makes the same check.
- **Test:** `PeerMeshTest.aNodeThatIsDialledCannotGoBackToItsReplacedCertificate`.
- **Cost:** none.
