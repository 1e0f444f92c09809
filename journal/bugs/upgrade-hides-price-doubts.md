# A shard that was partly upgraded from 0.5.0 hid its doubts on prices

- **Found by:** A second reader of the check on copies (a model).
- **How it showed:** A price that only an image corrected, or a copy that lost ticks, left its holders fresh.
- **Cause:** The messages that report them wait for version 6, since 0.5.0 can't read them.
- **Fix:** Meanwhile the node that knows marks its own answers on that feed stale. It [tells the others](doubt-unknown-to-peers-in-an-upgrade.md) in a form that 0.5.0 can read.
- **Test:** `CorrectionsTest.aDoubtThatArisesDuringAnUpgradeIsJournaledWhenItEnds`, and `FaultyFeedsTest.duringAnUpgradeASiteWhoseCopyLosesTicksIsStale`.
- **Cost:** All of that feed's holders are stale at that node, until the next tick or the end of the upgrade.
