# A repeat of a closed source was a duplicate at the far site

- **Found by:** A tester of the core (a model).
- **How it showed:** An old fill that was sent after its source's closing was acknowledged got `duplicate`, not `refused`.
- **Cause:** A resent batch was judged before the node checked with the leader, and afterwards only its tag was moved.
- **Fix:** It is judged again if the ledger has moved since.
- **Test:** `RepeatTokenTest.aRepeatIsRefusedOnceItsSourceHasBeenClosedAtAnotherSite`.
- **What failed:** Confirming first would judge once, but would delay every backlog of new fills by a round trip.
- **Cost:** On a busy shard, resent history is checked twice by the node that takes it. New fills are not.
