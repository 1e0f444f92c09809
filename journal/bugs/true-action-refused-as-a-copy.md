# A true split or dividend that was like one of the days before flagged nobody

- **Found by:** a reader of the project's own records (a model), with no script.
- **How it showed:** The row was refused, and its holders lacked it.
- **Cause:** A like ratio within 14 days, or the same amount within 5, counted as a copy.
- **Fix:** Only one of the same day does. Any other is `disputed_action` until it is confirmed.
- **Test:** `ActionOrderTest.aRefusedDividendOfAnotherDayMayBeAnother`, `soMayARefusedSplitOfAnotherDay`.
- **Cost:** Two vendors that date one action by different days need one `confirm`.
