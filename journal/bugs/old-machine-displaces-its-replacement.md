# A replaced machine displaced its replacement (fixed while that is heard)

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** The old machine started its node again, and the healthy replacement went idle.
- **Cause:** A link gave way to any new session.
- **Fix:** A link refuses a new session from another address while it has heard the present one within a second. A rule in `Fencing` was rejected: the two would go on taking the link from each other, and every restore from a backup would wait.
- **Test:** `PeerMeshTest.aSecondMachineGetsAMembersLinkOnlyOnceTheFirstHasGone`. `ReplacedMachineTest` has an expected failure for a replacement that is out of touch.
- **Cost:** A node that moves with its old connections left open waits up to a second.
