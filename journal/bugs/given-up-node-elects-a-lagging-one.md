# A node that a recovery had given up could elect one that lags

- **Found by:** A tester of the core (a model), by reading the change for [a pause after the partner has stopped](pause-ends-vouching-for-a-sound-disk.md).
- **How it showed:** In the simulator. A lone survivor hung, and the shard was recovered from the third site. That site's node later fell behind and restarted, and the old process woke under its host name.
  It vouched for the restarted node and elected it, without the fills that had been saved meanwhile. The runbook says to make sure that lost nodes are not running.
  Two tries with real processes lost nothing. In the one that was looked into, the old process refused the restarted node, perhaps because that had already forgotten its numbers.
- **Cause:** A starting node forgets its peers' numbers when it meets a settled peer of another era, and it then took that peer's vouching. `Standstill` had hidden this case, until it admitted a disk that knows any other boot.
  A process that was cut off and kept running was never stopped.
- **Fix:** `Fencing.acceptsVouching` refuses a voucher whose log ends in an era that the node's own has left. Tightening `Standstill` again would have left the process that kept running.
  Refusing every earlier era failed two cases of `RecoveryTest`, in which a wrong clock has dated a lost recovery after the live one.:** `ReplacedMachineTest.butItDoesNotElectAThirdSiteThatHasMetItsSuccessor` and `norDoesOneThatWasCutOffAndKeptRunningThroughARecovery`. Both failed first.
- **Cost:** A disk from a recovered copy of a shard that itself went on gets no vouching. Nine voters have no such vouching, and were not tried.
