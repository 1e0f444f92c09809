# Collapse under overload

**Chosen:** late fills get a window that keeps the workers busy, a batch that was sent to two sites is journaled once, and an entry is at most an eighth of the window.
[The admission window](admission-window.md) has the design that this corrects.

## The problem

On a busy host the `peak` case fell to 114,000 fills a second, with waits of 36 s. On a quiet one, a backlog from the warm-up drained at 495,000 a second, although the shard could take over a million live fills.

I guessed that the client's limit on inputs in flight was the cause. A trace of which bound held the leader back, second by second, showed otherwise. It was made at `--scale 0.1 --fills 150k` on four cores, where the cold start is enough of an overload.

| Feedback | Evidence |
|---|---|
| Fills over a second old are a backlog, which got half of the window. So a shard that had fallen behind lost capacity | The half window was the bound for 40 to 90% of each second |
| Followers gained their four windows only while live inputs waited. A backlog stayed at two, which is too few for the far link | With no epochs running and a lag of 4 ms, the far follower was the bound for 68% of the time |
| Clients that changed site sent their unanswered batches again, and the leader journaled every copy | 717 KB were journaled in a second in which 23,000 fills, about 240 KB, were answered |
| The window follows the busiest thread's time for each byte. That time includes reads, so a narrow window makes inputs look expensive | The window fell to 7 KB, which is one batch |

## The design

A backlog may have the recent throughput times the time that an input should take: a commit, an epoch, up to twice an epoch of other inputs, and 8 ms. If inputs are applied sooner, that is more than is under way, so the window grows until the workers are the limit.

A node acknowledges another node's journaled batch in place of its own if the client's batch id and the bytes are equal. The leader can then drop queued copies. It does so only when every member has version 6.
Withdrawing a copy once the client has its answer was considered first. Both copies move through the queue together, so the withdrawal would come too late.

## Figures

All are single runs. Three nodes and the load generator shared four cores with other work, so only large differences mean anything.

| At scale 0.1 | Before | After |
|---|---|---|
| Rate while draining the warm-up's backlog, fills a second | 127,000 to 157,000 | 225,000 to 250,000 |
| The same run's fill p99, ms | 9,372 | 3,588 |
| Mean rate at 130,000 offered, with 24 busy loops for 8 s | 90,000 | 111,000 |
| That run's stale answers | 1.7% | 4.0% |

The first two rows had the first version of the backlog's window, and all had the longer rounds that are described below.

| One change by itself | Without | With |
|---|---|---|
| The backlog's rules, in the simulator with commits over the far link: share of the workers' capacity | 47% | Over 85% on 32 seeds |
| The same in nodes, settings taking turns of 3 s with the four cores saturated: MB/s | 1.96 | 2.21 |
| The followers' rules, in that run | 2.13 | 2.21 |
| Dropping copies, in the simulator: journal positions for 40,000 fills sent to three sites | 120,281 | Under 70,000 on 32 seeds |

## What lost

- **The whole measured window for a backlog, plus a margin for live inputs.** It broke `FlowControlTest`'s bounds in 4 of 180 runs on new seeds, where the old rules broke none.
  The chosen rules still break one in 4 of 170 runs of its three most sensitive tests, and the old ones in 1 of the same 170.
- **Rounds of 50 ms whenever inputs wait.** They gave 2.21 MB/s against 2.28 without, and delay every tick.
- **A wider window, and rounds of 90 ms,** at scale 1 on 32 cores with 1.8 million fills a second offered. Neither passed 1.1 million. Ignoring followers reached 1.35 million, and left them 150 to 265 ms behind.
  Settings took turns of 3 s in that run, and a follower's lag carried over into the next turn, so it ranks nothing finer. Entries of 48 KB did as well as any setting that kept followers fresh.

The limit at scale 1 is now the workers' elapsed time. A round takes them 26 ms or more in every 55, and they book no fills meanwhile.
