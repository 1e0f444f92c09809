# A lagging peer's watermark covers an instrument that its copy lacks

[Relays now state their sender's progress](../price-positions.md), which fixed the first cause. The rest of this page describes version 7.

- **Found by:** A tester of the replicated core (a model), in one recorded history on overloaded machines. The developer of the price desk (a model) then reproduced the like in memory.
- **How it showed:** Two instruments were `never_priced`, then named for a moment at prices that lacked over a second of ticks, and then dropped again. The stated age was 317 ms, so those answers were stale by luck. In memory the age is under 250 ms.
- **Cause:** A site reports that it lacks an instrument only once it has applied the epoch that names it. The leader holds the feed to the naming copy's watermark for 100 ms, and then takes silence to mean that the peers have the instrument. A peer that is further behind with the journal has said nothing yet.
- **A second cause, fixed:** When a feed's set of instruments changes, any watermark replaces the last, even an earlier one. The leader's dead copy then counted as caught up, and named what it had long ago. That widened the first cause from the peer's lag to the time for which the copy had been dead.
  A copy must now have reached the furthest watermark that its feed has had. No message or journal entry changes, and a tick does no more work.
- **What is inferred:** The history has no epochs, so it does not prove either cause. Another instrument was moving to that feed at the time, which fits the second.
- **Tests:** `OmissionsTest.soItDoesWhileThePeersAreBehindWithTheJournal` is expected to fail, and passes with no lag. `norDoesItWhenItsFeedGainsAnInstrumentWhileThePeersAreBehind` failed until the second cause was fixed.
- **A fix, not tried:** A relay would say which epoch its sender has applied, and the leader would wait for that instead of 100 ms. That changes a message between nodes.
