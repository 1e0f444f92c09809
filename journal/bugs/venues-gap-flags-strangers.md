# By FIX, the history checker failed at its first fault

- **Found by:** A tester of the peak (a model).
- **How it showed:** With fills by FIX, `check` reported that a gap in the benchmark's sessions had flagged the checker's own accounts.
- **Cause:** The check's setup, and not the product. In a traced run the sessions' node was killed, and their venue took 3.5 s to log on elsewhere, so the gap was real. The sessions listed no `accounts`, and
  "a missing report may be any account's first", so every account was "concerned" in the words of Honest. The tester's other run, with a partition of 0.5 s at the full peak, was not traced. A session that falls seconds behind opens the same gap.
- **Fix:** Under `check`, the sessions list the benchmark's accounts. The judge is unchanged, so it still fails if such a gap reaches one of the checker's accounts.
- **Test:** `check --scale 0.01 --seconds 60 --seed 7107 --faults KILL,PARTITION` held every promise on six cores. Before the change, a run at scale 0.03 on those cores, which were shared, also failed to heal within 60 s.
- **Cost:** None.
