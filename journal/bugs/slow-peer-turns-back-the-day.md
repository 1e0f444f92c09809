# One slow follower turned the shard's day back

- **Found by:** a tester of the core (a model).
- **How it showed:** with a site dark, the survivors restarted, and the follower's clock was a month slow. A price of ten days ago passed as fresh, and an expired option lost its flag.
- **Cause:** an epoch was dated by the early bound, which between two votes is the slower clock. An entry was dated by the leader's own, right or wrong.
- **Fix:** the journal is the third witness. Of two clocks that differ, the earlier dates entries and epochs, unless it is before a time that the journal has had. Never stepping back was rejected, as one fast entry would then stop time. If an epoch is misdated before the replay has told the time, another follows.
- **Test:** `SteppedClocksTest.ofTwoClocksThatDifferTheJournalBearsOutTheRightOne`.
- **Cost:** a clock that is slow by less than the journal has been idle is still believed, until a third clock is heard.
