# Three clocks that were stepped back let a late feed pass

- **Found by:** a tester of prices (a model).
- **How it showed:** All three clocks went back 5 s beside a feed that was 5 s late, and its holders were fresh.
- **Cause:** Nodes followed a step that all three clocks showed. The readings are the same when three fast clocks are corrected beside a prompt feed, and that case had been given the benefit of the doubt.
- **Fix:** The promises assume that two nodes start with a right clock, so that is now believed. Ages count from no earlier than the median of the three clocks as they were at their nodes' starts.
  Dates still follow the step, so the journal's time and future ticks heal as before. Steps within the feeds' allowed error count as trimming, and a step to where a peer stood before it as a correction.
- **Tests:** `SteppedClocksTest.aStepBackHidesNoFeedThatWasLateFromTheStart` with all three, and `norDoesAStepOfAllThreeOnceTheFeedsEvidenceHasLapsedAndANodeHasRestarted`.
  Two tests held that three fast clocks give fresh answers once they are corrected, which is this very bug. They now hold that answers are stale until two nodes have restarted, and then fresh.
- **Wrong guess:** Without that last rule, two nodes that had started fast never healed, as the simulator showed.
- **Option dropped:** Letting one restart be enough. A node that restarts under the wrong clocks would then end the doubt for all.
- **Cost:** That restart, also after a leap second that all clocks take as a step. A pong has one more field, and a new code.
