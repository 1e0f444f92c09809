# When a restarted node is ready

## The problem

A node called itself serving once it had caught up and heard from a leader. Its answers can still be stale then: it
must also learn its peers' clocks, and the shortfall stream needs one sweep of every account, which took about 2 s on the
full book. Java clients return home 200 ms after it says "serving", and an operator stops the next node.

This came from reading the code, not from a failure. With the simulator's small book, a rolling restart shows no stale
answer under the old rule either, so only the test with a late feed tells the two rules apart.

## Options

| Rule | Verdict |
|---|---|
| A fixed delay | Too long for a small book and too short for a large one |
| Every feed is fresh | One dead feed would keep every restarted node out for ever |
| Every feed that is live somewhere has been fresh, at the last swept epoch, for 250 ms; give up after 10 s | Chosen |

Only the last was built. A feed counts as live if the journal has a watermark from the last second. `/readyz` also waits
until the node's vote counts, since stopping the next node before that would stop the shard.

## Runs of `RollingRestartIT`

All on a shared 32-core machine. An answer is stale past 250 ms.

| Cores | Load average | Optimizing compiler | Runs | Oldest prices seen, worst site of each run |
|---|---|---|---|---|
| any | up to 130 | on | 3 | 139, 176, 130 ms |
| 2, shared | rising to 150 | on | 3 | 188, 165 and **422 ms** |
| 2, shared | 43 to 68 | off, as `up` runs on two cores | 5 | 132, 140, 128, 119, 152 ms |

The failed run was starved: its nodes took 12 to 28 s to come back, against 4 s. It went stale when the second node
stopped and handed its leadership to the first, which had only just started and had never led. A log of class loading on
free cores shows about 85 classes loaded in 33 ms at that moment, for leading and for a node's first clients. Starvation
would multiply that, which is the likely cause, though it was not proved. Rehearsing those paths at start-up would
shorten it, and is not built.
