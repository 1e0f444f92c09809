# A recovered shard dropped new inputs under names that it had lost

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** While shard 2 was being recovered, a rate, an override and a dividend were `saved` for stocks whose definitions or new symbols it had lost. After the runbook's steps, two short accounts were answered as sound, with no flag.
- **Cause:** A carried input with an unknown name was refused, and nobody reads that verdict.
- **Fix:** `LostNames` keeps it, and applies it as of its own batch once the name is back, except for the terms that have been stated later. Stopping the shard's queue instead would also have stopped the lost definition.
- **Test:** `RecoveredShardTest.whatIsSavedUnderALostNameWaitsForIt`.
- **Cost:** A new part of the snapshot. The recovery [can't end](recovery-holds-inputs-under-a-former-symbol.md) while an input waits, unless its instrument is excepted. The kept inputs then no longer apply after 14 days.
