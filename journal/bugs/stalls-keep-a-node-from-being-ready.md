# A restarted node that stalled now and then was never ready

- **Found by:** A tester of the replicas (a model).
- **How it showed:** One feed ran 400 ms late, and a site's links stalled for 350 ms every 6 s. Its restarted node did not call itself ready, although the manual allows 10 s for the wait.
- **Cause:** `WarmUp` began its 10 s again whenever the node had been out of touch.
- **Fix:** It adds up the time for which the node has been in touch. Counting from the first catch-up would let a long absence use up the wait.
- **Test:** `WarmUpTest.shortStallsDoNotBeginItsTenSecondsAgain`, which failed without the fix.
- **Cost:** Such a node invites clients while some of its answers are still marked stale, as any node does after 10 s.
- **Not shown:** that this is why a new shard's node once stayed stale for 90 s.
