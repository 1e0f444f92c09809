# A node that had just started named an instrument with an old price

- **Found by:** `AnyCopyTest`, run on thousands of seeds by a tester of the fixes to prices (a model).
- **How it showed:** A dropped instrument was named again, and its old mark was fresh.
- **Cause:** There were two. A node that had yet to hear the leader's clock did not see that its replaying copy was far behind the journal. And an image seemed to agree with a mark that a peer had relayed to this node, which did not lead and so never journaled it.
- **Fix:** A copy is compared with the journal's source times, which need no clock. An image's price that the journal lacks is watched until the journal has it.
- **Test:** `AnyCopyTest.soItIsAtANodeThatHasJustStarted`, seeds 3693 and 3180.
- **Cost:** One bit for such a row of an image.
