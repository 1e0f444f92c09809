# After a pause, a node refused the third site's sound disk as lost

- **Found by:** A tester of the core (a model).
- **How it showed:** With site c down, a1 restarted, b1 was stopped in order, and a1 paused for 1.5 s. When c1 returned, the shard waited for an operator.
- **Cause:** `Standstill` required a disk that knew this very boot, and c1 had been dark since before it.
- **Fix:** A member that this boot has never met need only have a sound disk that knows an earlier boot. With the partner stopped, no successor could have started without that member. The Spin model already had this rule.
- **Test:** `ReplacedMachineTest.aPauseAfterThePartnerHasStoppedCostsNoVouchingForTheThirdSitesOwnDisk`.
- **Cost:** None.
