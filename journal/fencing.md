# A disk or a process that can't prove its standing counts as empty

Release 0.5.0 had five known ways in which outdated state could pass for current, and so lose saved fills. Each was found by reading or by an
expected-fail test. This page says what was chosen for each.

## A replaced machine that wakes up

A hung process is still verified in its own memory. A peer that had restarted since the replacement could not tell it from the newer process,
because boots had no order. `ReplacedMachineTest` stages four such cases, and all four fail with fencing off.

| Option | Verdict |
|---|---|
| Order boots by their clocks | A wrong clock would shut out the only live process |
| Number only boots that start with an empty disk | It misses a replacement that starts from a copy of the disk, and saves no code |
| Keep the numbers in memory, and pass them between peers | With a site dark, the old process could still vouch for its restarted partner |
| Each boot picks its own number | A boot that died after telling only the dark member would outrank its successor for good |
| The peers give out the numbers and store them beside the term | Chosen |

- A boot with a damaged or empty disk waits until its peers have synced its number. An ordinary restart does not, so one peer's hung disk does not hold it up.
- A voucher adds 65,536 to the number, and an attested boot adds 2^32, since neither has heard what the dark member gave out.
- A recovery can lose numbers. So a node forgets those on its disk when a sound peer's log is in another era. Otherwise a backup from the lost history would refuse the running nodes.
- A replaced process closes its replica and stays up. If it exited, its supervisor would start it again, and each start would displace the other machine.
- Release 0.5.0 can read neither the new greeting nor the new record, and a node may go back to it until version 6 is active. Fencing begins then, and spreads by greeting.

Two flaws in the first design were found by the checkers:

- The Spin model (`REPLACEMENT`) showed a node with a new disk that heard the old process first, learned from its other peer that it was fenced, and still took its term floor from it. It then voted twice in a term.
  `HUNG_TERM_COUNTS` keeps that as a planted bug.
- Seed 48 of `RandomFaultsTest.alsoWhileArchivesHangAndLinksAreNarrow` stood down a node's only process. A power cut had lost a number before any disk synced it, the number was given out again, and a dead boot's greeting arrived late.
  A process now stands down only for a strictly higher number, from a sender that is not itself outranked.

What is left: if the old machine starts its node again, that is a new boot, and it displaces the replacement. [The review](#review) made its disk count as damaged.
And if a site has been dark since before the replacement, and the partner's disk is lost too, no disk knows of the replacement, so the old process can vouch for the partner's empty disk.
[A member counts for what it holds](what-a-member-holds.md) narrows both cases.

## Two recoveries that draw the same era

The era in a term has only 11 random bits. Each recovery now also draws an id of 128 bits, which is stored beside the term and repeated in each greeting. Two nodes whose logs have
reached one era under different ids refuse each other, and the unverified one sets its disk aside if the other is verified or both its peers disagree with it.
The node that begins the era draws the id. If its first leader drew it, two leaders of one history could draw two.

## Folders of release 0.4.0 and earlier

Nothing in such a folder shows whether it is current, whether a venue had logged out, or which reports and actions were refused. Version 5 guessed at each. Now the node refuses
the folder until an operator confirms the steps with `--upgrade`, and the ledger records which version it came from. The refusal comes before the folder is locked, so the old release can still run it.

A leader activates the lowest version that its peers may have. It would have gone from 4 to 5 and then to 6 if a peer was slow to speak, and the ledger would have taken the shard for one that 0.5.0 had run. An upgraded
folder therefore assumes version 6 of silent peers. For the same reason a new shard's first epoch waits up to 2 s for both peers' versions.

A gap that flags every account until the operator has loaded the actions again was weighed. It would have been dismissed unread with the sessions' gaps, and `--upgrade` already asks for the same promise.

## A high-water file that can't be kept

The node used to log a warning and trust any folder. It now stops, at the start or at the failed write.

## A new shard whose parent can't say whether it has begun

Only a parent that knows that its child has not begun lets a new folder count as sound. That also ends the case of a late node that took its parent's second fork.
The cost falls on a reshard that a recovery overtakes: the new shard must be attested. `reshard` is refused while a recovery is open, so no operator walks into that.

## Found on the way

The extra writes shifted the simulation's seeds, and seed 61 of `SecondFaultTest` took over 3 s to heal. With fencing off, 20 of 6,000 seeds did the same. Each lost snapshot chunk doubled the estimate of the link's
pace, which shrank the window and lengthened the next wait. A chunk that a later one has overtaken no longer counts as a slow link, and all 6,000 pass.
Asking for such a chunk after a fixed 200 ms was tried first, and failed the test of a snapshot on a narrow link.

## Review

A second reader, a model, checked this work, and staged in `ReplacedMachineTest` the cases that had only been reasoned about. All three broke the rules.

| Case | Outcome |
|---|---|
| The old machine starts its node again, while one peer lags and the other has lost its disk | It lost saved entries. Fixed: each node stores the number that each peer has said is on that peer's own disk. A boot that finds a lower one on its disk counts as damaged, so the shard waits for an operator |
| The machine was replaced before fencing began | Both processes had no number, and the old one could vote. Fixed: a node numbers the process that it had already met |
| A site has been dark since before the replacement, the partner's disk is lost, and the old process wakes up | It is an expected failure. No running node and no disk knows of the replacement, so the two see exactly what they would after a pause and one lost disk, from which they must recover |

Comparing a disk's number with the highest that was given out would have needed no new field. But a boot can die before it syncs its number, so a power cut soon after
two restarts would have made two sound disks count as damaged. The restarted machine still displaces its replacement, because it can't be told from a sole machine that was restored from an image.

The new rule shows only a copy from before the node's latest start, and only to a peer that still has its own disk and heard that start. So two whole-machine images can still lose fills.

Of the changed tests, three had become weaker:

- `FoundingTest` had swapped its two copies for empty disks, which release 0.5.0 already refused. It has the copies again, and passes by the rule above. It now runs for a second before the lagging node is cut off, so that this node has heard the others' numbers.
- The expected failure for an action that release 0.4.0 refused had been deleted, though nothing checks that the actions are loaded again. It is back, in `UpgradeFromVersion4Test`.
- `NumberExchangeTest` no longer covered version 5's rule, which replay still needs. It does again.

The others are as strict as before, or pin a rule that is gone. `PeerCertificatesTest` is new, and sees the folder's sync through the flight recorder.

`SimulationTest` passed 8,000 seeds in each of its forms. Of 8,000 seeds of `SecondFaultTest`, seed 2351 took over 3 s to heal. Its node had been vouched for at once, and was fetching
a snapshot on a link that lost 2% of its packets. So repeated losses can still lengthen `Download`'s waits.

The added writes shifted the simulator's runs, and two tests then failed. Both measured something besides their subject, and both failed on other seeds with no change to the product. Their seeds are unchanged.

| Test | What else it measured | Failures before and after the added writes | Now |
|---|---|---|---|
| `StepAsideTest.aFollowerThatAppliesNothingKeepsOnlySoMuchOfTheLog` | A snapshot that the follower was fetching, of up to 1.5 MB | 7 and 8 of 12 seeds | It leaves that file out, with the same limit |
| `FlowControlTest.aNodeThatReturnsCatchesUpAheadOfABacklogAndDelaysNoLiveFill` | The round trip that a lost packet adds on the far link | 1 and 3 of 24 seeds | No packet is lost while it measures. All 24 seeds then wait 44 ms or less, so its limit is 50 ms where it was 70 |
