# A recovered shard does not get back a new listing whose symbol has been given up (open)

- **Found by:** A tester of the fixes (a model), on real nodes.
- **How it showed:** An option was listed after shard 2's backup, and its stock then split. After the resends, the dismissal was refused, and asked for the option's first row. Shard 1 had refused that very row as superseded.
  The option's earlier trades stayed in suspense. A stock that was listed after the backup, and whose ticker then passed to another, ended with equity of 492,200 for 500,200, and its recovery ended only with `--except`. Every wrong answer was flagged.
- **Cause:** Shard 1 reads the first row by what the symbol means now, and does not carry what it refuses. All was right when shard 1 was lost, alone or with shard 2.
- **What was mended:** The refusal and the runbook ask for the latest instruments too, which ends the wait for the option with no exception.
- **No fix was tried** for the trades. A statement must book them.
- **Tests:** `RecoveredNamesTest.aPriceOfANewOptionThatHasSplitKeepsItOpenUntilTheLatestRow` passes. The two after it are expected to fail.
- **Cost:** None.
