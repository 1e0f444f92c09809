# Setting a data folder aside

## Problem

A node whose state differs from its peers', or whose identity file is lost, moves its files into a subfolder and
rebuilds. The first version moved them one by one, in the directory's order, with no sync and without the folder's lock.
The simulator wiped its disk in one step instead, so nothing ran that code through a crash. Read state by state:

| A crash leaves | The next start | Verdict |
|---|---|---|
| Data, but no identity file | Moves the rest to `damaged/` | Safe. The evidence is split, and a second crash deletes part of it |
| The identity file and part of the journal | Sees damage or an old disk, and is unverified | Safe, by the [restart rule](restart-rule.md) |
| The identity file and the diverged snapshot | Loads it, catches up from the leader's log and serves | **Wrong answers**, until the next snapshot's hashes are compared |

The last row also followed from a SIGTERM between the verdict and the move. Moving frees no space either, so a node on a
disk sized for one history stopped for lack of space at every start.

## Decision

The replica condemns its folder at the verdict, by renaming the identity file and syncing. Every start that finds that
name moves the other files, syncs, and moves the renamed file last. The work is in `storage`, so the simulator runs it.
Release 0.1.0 takes a condemned folder for one that lost its identity, so going back to it is safe too.

| Option, weighed by argument | Verdict |
|---|---|
| Rename the whole folder | Atomic, but the folder may be a mount point, and it holds the FIX sessions' files |
| Write a marker file | Needs a block on a disk that may be full, and 0.1.0 would ignore it |
| On a full disk, delete the old files | A restore that left out `identity` at all three sites would then destroy the last copy |
| On a full disk, drop only their old history | Chosen. It is the usual retention with a budget of zero |

## Evidence

`storage`'s `SetAsideTest` kills or cuts power at each disk operation, up to three times running, with an earlier set of
evidence in the way and on a full disk. The simulator's cuts power at each step in a trading cluster, and fails when
the replica does not condemn its folder.

## What remains

A crash after the verdict and before that one rename is durable forgets the verdict. The node then reports the hash of the snapshot
that it starts from, so the [dispute](disputes.md) begins again.

## What is kept

`damaged/` and `diverged/` each hold only the latest such folder, and `recompute` can read `diverged/`. At a start that finds less free space than one of
them takes, it is cut down to its two newest snapshots and the journal since.
