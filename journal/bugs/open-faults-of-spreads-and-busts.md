# Eight open faults of spreads, busts and copies

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** each has a script in faults/fix, whose top says how. Four give a wrong figure with no flag: `later_marked_legs_doubled_by_failover`, `zero_commission_in_correction`, `leg_correction_without_order_loses_charges` and `undated_copy_under_another_source_doubled`. The others leave a false flag, or reject a bust.
- **Cause:** as each script says. Five came with the fixes of [a failover inside a spread](failover-inside-spread.md), [a spread's corrections](spread-correction-misbooks-charges.md), [early corrections](early-correction-not-scaled.md) and [stray busts](stray-bust-misses-trade-from-file.md), wholly or in part.
- **Fix:** none has been tried yet. Those fixes were kept, as each ended a wrong figure with no flag.
- **Test:** the scripts, which are expected to fail.
- **Cost:** None yet.
