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
| The inputs of `check` avoided flags for undated openings, and it staged no confirmation | Both are staged among its doubts, with a bystander each. `CheckIT` requires the first flag |
| Random faults with the shipped settings never formed a pair | 50 seeds begin with one site dark for 11 s, and assert the pair |
| `FlowControlTest` ran one seed, and two of eight others missed a bound | It runs four. All twelve cases passed on seeds 1 to 8, with their bounds unchanged |
| `BenchTest` took any number of recomputed samples but none | None may be passed over |

## Kept, as the rule changed

| Check | Why |
|---|---|
| `EpochPacerTest` expects 16 ms for 12 | The pacer's factor went from three to four in the same commit. The figure is as exact |
| A split's test expects 500.01 | A charge for each unit rounds up, as the margin rules say |
| `GapTest` checks its flag before the venue leaves | A venue that leaves with no Logout now flags its accounts, rightly |
| `CutLinkTest` overlooks 300 ms of relaying | The simulated network may repeat a message that much later |

## What stays, and why

A model that wrote none of the code judged these by reading, and ran nothing more for them.

| Check | Could it hide a bug? | Why it stays |
|---|---|---|
| The simulator excuses stale prices after two slow clocks | It excuses a real one, a known issue | Two clocks that agree outvote the third, so it would fail by design. The excuse is no larger than the clocks' error or the feed's lag |
| It excuses an omitted instrument's age by 60 ms | The same: a site that lacks a skipped tick | Bounded by one relay, and a known issue |
| `check` still gives HTTP fills their times, its FIX sessions a full store, and accounts before their holdings | Little. Each avoids a flag that is right | Its probes' figures are read from unflagged answers. `CutOffTest` and `AnyVenueTest` require such flags, though not on real processes |
| `--day crash` accepts `lagging_option` and `unquoted_option`, and requires neither. By FIX, a session's flag counts as stale | A missing flag, in that run only | `OptionJumpsTest` requires the first, and `RandomJournalTest` holds the second to a plain model. A session's flag is still counted, in the stale share |
| `check` judges freshness as of a call's start, and never for server-sent events. The benchmark allows 300 ms | Yes: an answer that ages on its way, which is a known issue with a script | A checker's own pauses can't be told from the node's on a shared machine. The simulator judges ages exactly |
| `check` has no cash, suspense on its probes, closed sources, `attest` or archive. The simulator has one shard, and no sockets, client or HTTP | Yes. This is the largest gap | It is days of work. `EveryInputTest`, `RecoveryTest`, `ArchiveIT` and the testers' own checker cover parts |
| A run of the benchmark passes with any number of samples recomputed but none | Only in a long run on a small disk | It says how many, and every account's final answer is checked apart. A least share would call a short history a wrong answer |
| Six rows of the published figures were never checked | For those runs, yes | They needed machines that are no longer there. `BenchTest` checks each route on one |
| `AdmissionTest` leaves its bounds on a slow follower to `FlowControlTest` | No | That now has four seeds |
| `BundleTest` judges a full link's mean delay, and its peak at 100 ms for 76 | It excuses a swing in delay, and no wrong answer | Damping it is work on speed |
| `RollingRestartIT` fails on a starved machine: at a load average of 148 on 32 cores, a heartbeat was 263 ms old, and said so | No. It was not loosened | The answer was marked |
| The race of a rebuild with a node's first start has no test | Only if the lock were taken out | A test on real nodes was tried. It passed without the lock too, as its replay met no damaged page, so it was not kept |
| `RefusedDialTest` allows one call that is dropped before its Logon | A delay of one redial | No report can pass before a Logon |
| The engine, the reference and the benchmark share their formulas | Yes: a wrong rule | Only worked examples, [published margins](published-margins.md) and `AnyOrderTest`'s own model, which has no options' requirement, are independent |
| The benchmark misses a trade that is lost with its reversal | Not one that changes a figure | `check` follows each of its own fills into the answers |
| The task pages' reads and the console's test try again until they pass | A passing 503 or stale answer, but no wrong figure that lasts | They test pages. `check` judges each answer |
| `CheckIT` is short and patient, and `FuzzTest` runs one seed | Rare faults | The build's time. Longer runs are in [the manual](../docs/testing.md) |
| Outside CI, the tests that need Chromium, Python or a list of cores are skipped without them | No | CI fails without them |
| The Spin model leaves out snapshots, reads and nonces, and its larger searches are not in the build | In the model, yes | The sequencer's random tests and the simulator run the real code for all three |
