# Checks that were bent

The records of 0.4.0 list checks that were loosened after a failing run, that excused a known fault, or that were missing. This is where each stands. [Later changes](checked-tests.md) were checked too.

## Restored

| Check | Now |
|---|---|
| `check` dismissed every FIX gap before it judged | It dismisses none. See [the sessions' progress](session-progress.md) |
| The benchmark had every option priced again before its final check | It judges the figures as they are served |
| `MonthIT` failed once | [Its cause is mended](bugs/month-test-grows.md) |
| `--day doubts` avoided a race of confirmations | A confirmation names its jump. See [the gate for marks](one-gate-for-marks.md) |
| `--day terms` excused `awaited_delivery` on any expiring option | Only on one that is in the money after the event, or within a thousandth and two cents of it. The flag is still never required |
| The benchmark passed with no sample recomputed | That is wrong. A run that recomputes only some still passes, and says how many |
| `BrokerExportsTest` asked only that its advice name the column | It must end with the column again, and in three cases with the exact options |
| `CrashRehearsalTest` took a book of any size | Over 5,000 lots again |
| Random faults never met the shipped windows | 100 seeds run with them |
| Two sizing tests could be skipped in CI | They fail there instead, as those that need Chromium or Python do |

## Kept, as the rule changed

| Check | Why |
|---|---|
| `EpochPacerTest` expects 16 ms for 12 | The pacer's factor went from three to four in the same commit. The figure is as exact |
| A split's test expects 500.01 | A charge for each unit rounds up, as the margin rules say |
| `GapTest` checks its flag before the venue leaves | A venue that leaves with no Logout now flags its accounts, rightly |
| `CutLinkTest` overlooks 300 ms of relaying | The simulated network may repeat a message that much later |

## Still open

- The simulator excuses stale prices after two slow clocks, and an omitted instrument's age by 60 ms. Both are known issues of the product.
- Random faults last 3 s, so those with the shipped settings never form a pair, which takes 10 s.
- `--day crash` accepts `lagging_option`, and now also `unquoted_option` on any option that never ticks. It requires neither. By FIX, a session's flag counts as stale and not as wrong.
- `check` judges freshness as of a call's start, and never for server-sent events. The benchmark allows 300 ms.
- The inputs of `check` avoid flags for undated openings, and it has no cash, suspense, closed sources, `attest` or archive. The simulator has one shard, and no sockets, client or HTTP.
- The benchmark passes with any number of samples recomputed but none. Six rows of the published figures were never checked.
- `FlowControlTest` runs one seed, and `AdmissionTest` leaves its bounds on a slow follower to it. `BundleTest` judges a full link's mean delay, and its peak more loosely.
- `RollingRestartIT` fails on a starved machine: at a load average of 148 on 32 cores, a heartbeat was 263 ms old, and said so.
- The race of a rebuild with a node's first start has no test. `RefusedDialTest` allows one call that is dropped before its Logon.
- The engine, the reference and the benchmark share their formulas, and the benchmark misses a trade that is lost with its reversal.
- The task pages' reads and the console's test try again until they pass, `CheckIT` is short and patient, and `FuzzTest` runs one seed.
- Outside CI, the tests that need Chromium, Python or a list of cores are skipped without them.
- The Spin model leaves out snapshots, reads and nonces, and its larger searches are not in the build.
