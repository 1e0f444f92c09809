# Recorded histories of version 8

A tester (a model) ran [the recorder](../faults/record/README.md) on four cores of an overloaded machine, whose load average was 75 to 255 on 32 cores. The run's own cores were 1% to 5% idle.
Every one of its runs is here, in order, and no seed was run twice. An upgrade starts from `f09e5372`, takes one node back once, and ends with a power cut of all nodes.
**None of them passed as it was first judged.** [Later runs with enough cores](#later-runs-with-enough-cores) are at the end. None lost or doubled a saved input, gave two values for one tag, or went back to an older tag.

| Seed | Load and shards | Faults | Reads | Verdict |
|---|---|---|---|---|
| 880001 | `ledgers`, 2 | An upgrade, which ended at its first step | 5,206 | **A wait failed** (1) |
| 880002 | `ledgers`, 2 | An upgrade, which ended at its second step | 7,544 | **A wait failed** (1) |
| 880003 | `ledgers`, 1 | A whole upgrade | 8,303 | **Failed** (2) |
| 880004 | `ledgers`, 1 | A cut, a power cut of two sites, a kill, a lost disk | 7,092 | **Failed** (3). The record passes the mended checker |
| 880005 | `feeds`, 2 | A whole upgrade | 30,823 | **Failed** (1, 4, 5) |
| 880006 | `ledgers`, 2 | An upgrade, which ended at its first step | 3,496 | **Failed** (1, 6) |

## The cause of each failure

1. Starvation. A restarted node was not ready in time, and in the first two runs no other check failed. In the first, the old release took 33 s to be ready before any node had been touched, and shard 2 reached term 89.
   In the second, the node that failed the last wait was one of the old release. In 880005 one wait took 63 s for a limit of 60. No limit was changed. `--pace` now slows the venues and ticks of `ledgers` too.
2. The recorder had the old rules. Its fills are 50% from the mark on purpose, and version 8 flags a fill beyond `max_move`, as [the upgrade steps](../docs/upgrading.md#before-the-upgrade) say.
   All four failed checks were about unexpected flags, and every example shown was a `suspect_fill`. The recorder now states `max_move` for those stocks, and its model has the new rule.
3. Both causes were the checker's. The new model of `max_move` converted a fill that had come ahead of its split. And a site was cut off 4 s after both copies of a drop copy had logged on,
   so [the second copy had not been proved](../docs/fix.md#second-copies), and the gap was due. The checker now allows that gap until the copies have been caught up together for 12 s.
4. The story `held_terms` had the old rules: a refused change of multiplier now flags the holder. The story now requires that flag, and has not been run since.
5. **The product's, and still open.** One of 6,431 fresh answers stated an age of 181 ms, and lacked a tick that was then 203 to 313 ms old. The feed had sent that tick under a new symbol, and the change of symbol was journaled four positions before the answer.
   The shard still followed version 7, and its leader ran the old release. The record does not say which node answered. It fits [what an earlier fix left open](bugs/late-rename-passes-an-old-price.md), but was not traced. Starvation does not excuse it.
6. Before any node was upgraded, the old release logged that a second copy had skipped its message 1, and flagged a loss for which the checker knows no cause. That message is the first Logon,
   and the starved node had refused several Logons just before. It was not traced further, or tried on this release.

## A bug of the rolling upgrade

Reading the new reasons showed a bug that the recorder's loads would meet only by chance. Shard 2 activated version 8 once its own three nodes were upgraded, while shard 1 could still have an old node.
That node's gateway reads shard 2's answers, and can't decode `no_interest_rate`, `unverified` or `fills_waiting`.

On a real cluster of two shards, with five nodes upgraded and one European option, the old node answered 503 to a read and an export, and 400 to `doubts`. Upgrading shard 1 first would avoid that only with two shards.
So each node now reports the latest version that it has, and no shard activates one while a node of another shard was last seen without it (`UpgradeWatch`). With that, the same steps gave 200 throughout, and both shards activated after the last node.
A node that has never been seen holds nothing back, so that a new cluster with a dark site starts as before.

## The promises

| Promise | What these runs showed |
|---|---|
| Saved, Exact, Ordered, Stream | No figure, outcome, tag or event was wrong, also across a mix of releases |
| Fresh | One age was understated (5) |
| Minority | Checked in one cut, in 880004 |
| Honest | The unexpected flags were those that the manual describes (2, 3, 4) |
| Heals | Held with one shard. Six nodes on four busy cores missed its time limits (1) |
| The peak rates, an account of 300,000 positions, and rejoining after 90 s | Not checked here |

In these runs, no upgrade of two shards with Java and FIX clients ran to its end. No run had TLS or witnesses, so a mix of releases with the new certificates is untested.

Against `f09e5372`, `docs/promises.md` calls an unproved repeat a `conflict` where it was a `duplicate`; it still counts once. It also has one more cause of stale answers, and three more assumptions: `attest-down`, `trades_from` and a `source_tag` of 0.
Each concerns an option that is new and that an operator must choose, so no promise is weaker for one who does not.

## Later runs with enough cores

These five runs are of `f0d8ffec5`, with two shards and the checker unchanged. Two or three ran at once on 32 cores, which were 20% to 35% idle. Each seed ran once.

| Seed | Load | Faults | Reads | Verdict |
|---|---|---|---|---|
| 4101 | `ledgers` | A whole upgrade, with Java and FIX clients | 34,641 | All 69 checks held |
| 4102 | `ledgers` | The same | 38,583 | All 69 checks held |
| 4111 | `ledgers` | 9, with power cuts and a dark site | 30,583 | **One answer of 8,217 failed one check** |
| 4112 | `feeds` | 10, with storms and a lost disk | 17,472 | **One story's read of 231 failed one check** |
| 4113 | `margins` | 12, with storms and power cuts | 26,751 | All 45 checks held |

Both failures concern a flag, and both are open.

- In 4111 an answer had a `suspect_fill` for which the checker knows no cause. The fill's price of 70 was from after a split that was still in flight, and the mark from before it was 128.
  The probable cause is the checker's: `exceeds_max_move` returns early if the converted price suits the mark, before it considers the price as sent. That has not been confirmed.
- In 4112 a change of a held stock's multiplier was refused with 400, and a read within 0.2 s lacked `disputed_action`. Its figures were right, and the final reads had the flag.
  A reply of 400 has no token, so a client can't ask for a read that follows the refusal. The record does not show whether the flag was journaled before that reply.
