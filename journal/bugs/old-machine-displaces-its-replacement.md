# A replaced machine displaced its replacement (fixed while that is heard)

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** The old machine started its node again, and the healthy replacement went idle.
- **Cause:** A link gave way to any new session.
- **Fix:** A link refuses a new session from another address while it has heard the present one within a second. A rule in `Fencing` was rejected: the two would go on taking the link from each other, and every restore from a backup would wait.
- **Test:** `PeerMeshTest.aSecondMachineGetsAMembersLinkOnlyOnceTheFirstHasGone`. `ReplacedMachineTest` has an expected failure for a replacement that is out of touch.
- **Cost:** A node that moves with its old connections left open waits up to a second.

A second developer (a model) looked for a rule for a replacement that is out of touch, by reading. The peers can tell that the new boot's disk is outdated, but so is that of a sole node that was restored from a backup, which must heal by itself.
Whether the replacement still runs is the only difference, and silence does not tell. A longer wait only moves the limit. A displaced process could start again by itself, but then so would a replaced one that wakes up, and that would displace the right machine.
The displacement loses nothing by itself, as the old disk counts as damaged.
