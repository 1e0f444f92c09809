# Three clocks that are stepped back let a late feed pass

This is narrowed, and open.

- **Found by:** a tester of prices (a model).
- **How it shows:** All three clocks go back 5 s beside a feed that is 5 s late, and its holders are fresh.
- **Cause:** Nodes follow a step that all three clocks show, as far as the watermarks of the last five minutes allow.
- **Fix:** For ages, what a watermark has proved no longer lapses. A feed that was ever prompt at a node can't be hidden there. Dates still follow the step.
- **Test:** `SteppedClocksTest.aStepOfAllThreeHidesNoFeedThatWasOncePromptHoweverLongAgo`.
- **Cost:** If the feeds' clocks go back too, as in a leap second that is not smeared, answers are stale until the nodes restart.
- **Tried and undone:** Counting ages from the median of the clocks as they were when their nodes started. The script then passed. But in the simulator's seed 366 all three nodes restart under clocks that are an hour
  fast, and the cluster must heal by itself once those are corrected. It stayed stale.
- **Left:** Every feed has been as late since the node started. The readings are then those of that seed. `norOneThatWasLateFromTheStart` is expected to fail, and `faults/prices/three_clocks_stepped_back.py` shows it.
