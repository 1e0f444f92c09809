# Three clocks that are stepped back let a late feed pass

- **Found by:** A tester of prices (a model).
- **How it showed:** All three clocks went back 5 s beside a feed that was 5 s late, and its holders were fresh.
- **Cause:** Nodes follow a step that all three clocks show. They see the same when three fast clocks are corrected beside a prompt feed.
- **Fix:** Ages never count from before what a watermark has proved, or what every clock showed when the node first heard it. Dates still follow the step. The answer says why it is stale, and an operator confirms the new time by restarting the nodes in turn.
- **Test:** `SteppedClocksTest.aStepOfAllThreeHidesNoFeedThatWasOncePromptHoweverLongAgo` and `norOneThatWasLateFromTheStart`.
- **Cost:** Clocks that were all fast no longer heal by themselves, and nor does a leap second that is not smeared. The simulator's operator now restarts such nodes.
- **What failed:** Counting from the median of the clocks would need the restart after two fast ones too, so it counts from the earliest. Waiting to hear all three clocks left the bug whenever a site had been dark from the start (`norAStepOfTheOnlyTwoClocksThatHaveBeenHeard`).
