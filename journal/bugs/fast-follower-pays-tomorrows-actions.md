# One fast follower applied tomorrow's split and dividends

- **Found by:** a tester of the core (a model).
- **How it showed:** a follower restarted two days fast while a site was dark. An `instruments` row that was sent there made tomorrow's actions take effect, for good and with no flag.
- **Cause:** a node dated each batch by its own clock while no other had borne it out, and the ledger believed that.
- **Fix:** such a node leaves the batch undated, and it takes its entry's time. The node's own guess is now [the likelier of its two clocks](slow-peer-turns-back-the-day.md).
- **Test:** `PropagationTest.aBatchFromANodeThatIsUnsureOfTheTimeHasThatOfItsEntry`.
- **Cost:** None.
