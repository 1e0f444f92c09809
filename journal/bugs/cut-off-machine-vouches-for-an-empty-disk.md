# A replaced machine that was only cut off vouched for an empty disk (fixed unless the partner's whole machine is lost)

- **Found by:** A reviewer of the known issues (a model), as the rest of [the same bug after a hang](woken-machine-vouches-for-an-empty-disk.md).
- **How it showed:** On real processes, with site c dark: b1 was cut off and replaced, a fill was saved, and a1 lost its data folder and reached the old b1. The two served a requirement of 0 for 25.
- **Cause:** Only a1's journal knew of the replacement.
- **Wrong guess:** That there is no fix, since the old process sees just what it would if its partner had been down. That is true of the old process, but the partner's machine has more than its data folder.
- **Fix:** A verified voter copies its peers' boot numbers to `NAME.peer-starts` in the cluster's folder. Until a boot knows its floor, `ReplacedPartners` refuses a settled peer that claims to be its partner and has a lower number in the same era.
  In the same run a1 now waits and says why, and has 25 once it reaches the replacement.
- **Considered:** Merging the file into the fences. A file that outlives a restore or a second fork could then shut out sound peers, so it only ever refuses a partner, and `attest` overrides it.
- **Test:** `ReplacedMachineTest.aPartnerThatHasLostOnlyItsDiskRefusesOneThatWasCutOffAndKeptRunning`. The rule also covers nine voters in a pair, where no test stages the loss. Both simulations keep the file through their random faults.
  The rule only drops greetings, which the Spin models allow at any moment, so they are unchanged.
- **Cost:** A small file, written off the sequencer's thread when a peer has started. Nothing waits for it, so a disk that is lost in that moment is not covered.

## What stays open

If the partner's whole machine is lost with that file, nothing that can be reached knows of the replacement. The old process and the new machine then hold what they would if the partner alone had been replaced, after which "either
can crash or reboot and come back with any disk". These were weighed by argument:

| Option | Verdict |
|---|---|
| Treat a long silence like a standstill | Every replacement in the dark would wait for `attest`, on the word of the operator who has already left the old machine on |
| Start the empty node with its partner's boot id | The same word, under another name |
| Let a promise expire | A replacement that takes longer would wait, and a quicker one would still lose the fill |

`oneThatWasCutOffAndKeptRunningDoesNotVouchForItsOldPartnersNewMachine` is expected to fail.
