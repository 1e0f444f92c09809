# `why` blamed trades for the actions that a late rename brought

- **Found by:** The author of the fixes to queries, by reading (a model). A tester showed it.
- **How it showed:** A rename paid a holder of the new name a dividend of the old one, and `why` had it under `trades`. A split did the same.
- **Cause:** The join books the holder's fills again, which did not reach the copy of the account that makes no trades.
- **Fix:** `Effects.rebooking` corrects that copy too, for the fills that it has.
- **Test:** `ActionsAuditTest.norIsAnActionThatALateRenameBrings`.
- **Cost:** None.
