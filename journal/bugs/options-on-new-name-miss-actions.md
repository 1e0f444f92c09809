# Options on a stock's new name missed the old name's actions

- **Found by:** A tester of the fixes to names and joins (a model), on real nodes.
- **How it showed:** A split or a special dividend took effect under the old name before a late change of symbol. Options on the new name kept their terms, with no flag.
- **Cause:** The join gave missed actions only to trades in the stock itself.
- **Fix:** Each such option owes terms for the actions since its definition or first trade, and is flagged `unadjusted_option`. One that an earlier version defined has no such time, and owes them for all.
- **Test:** `JoinsTest.anOptionOnTheNewNameOwesTermsForALaterSplitUnderTheOld`.
- **Cost:** One more pass over the recent fills in a join.
