# Comparing states, and settling a dispute

## Where states are compared

| Option | Verdict |
|---|---|
| Each replica counts bytes since its last snapshot | The first design. One extra snapshot and a restart put a replica out of step for good |
| Keep that count in the snapshot | Needs a new section, and gives no way to compare by time |
| Choose entries by a hash of their index | No state at all, but one gap in fifty would be four times the mean, and fill the log |
| The leader marks the entry | Chosen. It is the payload's first byte, so the ledger never sees it and no tag changes |

## Whose hash counts

A replica that has copied a snapshot has its source's state, right or wrong.

| Option | Verdict |
|---|---|
| Offer only a snapshot that a second replica has confirmed | Nobody could rebuild while a site is dark |
| Store the source with the copy | More files to keep right through crashes and backups |
| Two outvote the third only if each had the third's hash at an earlier snapshot, and has copied nothing since | Chosen. It needs only the reports. Where it can't be shown, the dispute stands and a replay settles it |

A hash stands until its member gives another for the same entry. Otherwise the right replica's restart would leave the wrong one trusted.

## Two that differ, with no third

| Option | Verdict |
|---|---|
| Replay in the background, beside the live ledger | Twice the heap. The loser must then empty its disk, which leaves one copy of what was saved in the dark |
| Each in turn drops its later snapshots and starts again | Chosen. Both keep their journals. It waits until the restart is safe, by the [pair rule](pair-rule.md) |

## What failed

- The first replay found no snapshot to go back to: in the simulator, 10 s of checkpoints had pushed it out. A leader in dispute now marks them only by time.
- A copy of the wrong state stayed in dispute for ever once its source had replayed, as it had no earlier hash by which to be outvoted. It now gives way when both peers have come to one other state.
- A replica that started from a wrong snapshot was outvoted in its peers' eyes but not in its own, as it had forgotten its earlier hashes. It went on reporting, and on a busy machine `DivergenceIT` once found all three in dispute. Peers now name the hash that they have outvoted, and its owner rebuilds at once.

## What remains

A difference that every replay gives again, as two builds may, waits for the third replica or an operator. A replica that has diverged may answer
wrongly until the next checkpoint, which is at most five minutes away. A process forgets its hashes of valuations when it ends.
