# `recompute` flagged accounts that the live answers did not

- **Found by:** A tester of the core (a model), in [a recorded history](../record-of-version-7.md).
- **How it showed:** At one tag, three accounts had `twin_option` in `recompute` and no flag at any site. Each had held an option that was settled before its twin was defined.
- **Cause:** A replica closes settled lots as each entry ends. A replay put that off until an account was looked at, so a later doubt about the option's holders still found them.
- **Fix:** The shard's state tells its effects when a body has ended, and a replay closes the lots then, as a replica does.
- **Tried first:** Closing them after each entry in `Playback` missed `Audit.recompute`, which does not use it, and dropped a settled option from the list that `why` gives.
- **Test:** `ActionsAuditTest.aLaterEntryFindsNoHolderOfASettledOption`, which was expected to fail.
- **Cost:** One visit to the holders for each replayed batch that has a settlement.
