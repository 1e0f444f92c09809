# A lone node that restarted gave no fresh answer

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** With two nodes down, the third saved fills, and none of 100 answers was fresh.
- **Cause:** It had no other node's clock to compare its own with.
- **Fix:** Witnesses answer pings. Until a node answers, one witness at another site has that node's vote on the time.
- **Test:** `NineVotersTest.aLoneNodeThatRestartsChecksItsClockAgainstAWitness`.
- **Cost:** None.
