# Clocks that were stepped back let a late feed pass

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** Two sites gave an age of 45 ms for a feed that was 5 s late.
- **Cause.** A node followed a step back as far as the watermarks allowed, and a late feed allows all its lateness.
- **Fix.** It follows only to a time that a peer keeps, or that all three clocks show. One case stays: all three clocks are stepped back alike, beside a feed that has been as late for five minutes or since the start. That is the very same sequence of readings as three fast clocks that are corrected beside a prompt feed, which must heal.
- **Test.** `SteppedClocksTest.aStepBackHidesNoFeedThatWasLateFromTheStart`.
- **Cost.** If all three clocks started fast, answers are stale until all three are corrected. A pong carries the wall clock's offset.
