# An upgraded node calls an old price fresh while version 6 leads

This bug ended when nodes of version 6 ceased to be accepted as peers. Its test went with it.

- **Found by:** A tester of the replicated core (a model), in a rolling upgrade with faults in the feeds.
- **How it showed:** All copies of a feed died, and the leader's returned without one symbol. An upgraded follower called a price of 1.6 s ago fresh. With random faults, 58 of 7,629 fresh answers lacked a tick under an old leader, and none of 8,715 under a new one.
- **Cause:** Version 6 journals a copy's watermark at once, and drops what that copy lacks only at a later review. It also lets a late copy name an instrument under another copy's watermark. This release checks both only in the leader.
- **Why it is not fixed:** Such an epoch looks like a right one. A follower whose own copy is dead has nothing to check it by, and one whose copy lacks the symbol can't tell whether the leader's has it.
- **Rejected by reading:** To trust only the site's own copy under an old leader, since a site with a dead copy or none would then be stale throughout the upgrade. To have an upgraded node take the lead, since that changes elections. Neither helps while only old nodes run.
- **Test:** `OmissionsTest.aShortImageMakesNothingFreshUnderALeaderOfVersion6` is expected to fail. It gives a real follower an epoch that is written by hand, as version 6 would cut it. It does not cover the late copy. A fix must also tell that follower its leader's version.
