# What the journal means has a version

## The problem

Replicas compared a hash of their facts: cash, positions, terms and marks. Change one constant in `Rules`, replay a journal, and
the tag and that hash stayed the same while an account went from solvent to short. So two builds could disagree unnoticed, and
`recompute` from a later build would rewrite the past. Inputs were also stored under their Java class names, so a rename changed
the disk format, and a new kind of input had to be added by hand to switches that the compiler did not check.

## Options

None was timed. They differ in what can go wrong.

| Option | Verdict |
|---|---|
| The version is a setting in `cluster.toml` | Three nodes read it at three different positions. Old tags can't say which rules they had |
| Each entry carries its leader's version | A failover to an older build would go back, and migrations would have to be reversible |
| Journal the rules' parameters as data | Covers a constant, but not a new formula or a new reason to refuse an input |
| An operator journals the activation | Safe, but forgotten: the cluster would go on giving the old, wrong answers |
| The leader journals it once all three members say that they have it | Chosen |

## What was built

- `Activation` is a body of its own. Every new leader repeats it, which is simpler than finding out whether an uncommitted one
  survived. A repeat takes no position, and nor does the first in an empty shard, so a new cluster's tags start at zero.
- A real activation takes a position. Otherwise one tag would name two sets of figures.
- Under version 1, the state's snapshot bytes are exactly the old ones: each new section writes no items. That is what lets an old
  snapshot's hash verify, and it makes the rule easy to test, by opening an old folder.
- New state that needs the old is filled by a step that runs at the activation's position, on every replica alike.
- At each snapshot, replicas also compare a sum of hashes of every account's figures. A sum does not depend on the number of
  partitions. A replica that is skipping valuation reports none, so catching up costs no more. Facts are judged first, as a
  difference in them explains any in the figures.
- A member's report replaces its last, and is no high-water mark. Otherwise a node that is rolled back before the activation
  would be stopped by an entry that it can't read.
- A shard that skips a version runs each version's steps in turn, so a step always finds the state that it was written for.
- A rolling upgrade would need a second encoding of every changed message. For versions 2 and 3 all nodes are replaced
  together, and the protocol's number turns an old peer away.

## Naming the differences

Version 2 was about 60 conditions on the version's number, and none said which difference it made. Each difference is now a
`RuleChange`, and code asks for that. One object of rules for each version was not built: most differences are one line inside
a method that both versions share.

## Pinning a version

Keeping the old code does not keep the old figures. With only version 1 recorded, `Anchor.MARK_BAND` could change and every test
passed, as the tests compared the engine with a reference that shares the constant. So a release writes a journal before the
rules are next touched, and a test compares every outcome, answer and state hash with that release's.

Version 1's journal came from a live cluster. Version 2's is written by the release's classes with a made-up clock, because
expiry, dividends and repricing need days to pass. Fifteen constants were then changed one at a time:

| Change | Lines of about 3,000 that differ |
|---|---|
| `MARK_BAND`, from 0.03 to 0.031 | 416 |
| The anchor's six other constants | 29 to 665 |
| Seven constants of the rules, the scan and suspect fills | 96 to 635 |
| The least charge of a short option on a future | 0, until a hedged account was added; then 9 |

## Reasons in the state

Version 2 stored each doubt's English sentences. Rewording one changed the state hash, and also the doubt's identity, so a
dismissed conflict could have come back.

| Option | Verdict |
|---|---|
| Leave the words out of the hash | Snapshots would still differ, and the words would still be the identity |
| Store codes, and parse old sentences into them at the upgrade | A name such as `a of source b` parses in two ways |
| Store codes from version 3, and look a doubt up in both forms | Chosen. Version 2's sentences are frozen in one file |

## A batch that throws

Such a batch stops all three replicas, and again at each start. Catching the exception would leave half an input applied, with no
flag. Cutting the journal would lose what was committed after it. So an operator marks the batch in each data folder, and it is
refused but keeps its positions. The marker holds a checksum as well as the position: a position alone could be mistyped, and a
checksum alone would also match an earlier, saved copy of a resent fill.
