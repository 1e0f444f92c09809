# A merger crossed with its buyer's change of symbol

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seeds -38043, -38693 and -92320).
- **How it showed:** A late merger under the buyer's former symbol was refused with no flag, or with `effective` was taken for the reuse of a ticker. An early one under the new symbol was taken for a plain change, and the buyer's own change for the merger: 60 shares for 100.
- **Cause:** A row of `symbol-changes` means one of three things, by what its new name means as it arrives.
- **Fix:** The shard keeps when each stock was last renamed. The late row is refused, and flags the target. The crossed pair flags both stocks, also if the second row is refused.
- **Test:** `ActionOrderTest.aLateMergerUnderItsBuyersFormerSymbolIsRefusedAndFlagged` and `aMergerThatCameBeforeItsBuyersNewSymbolFlagsBothStocks`.
- **What failed:** Flagging every merger into a newly renamed buyer. A buyer often takes a new symbol on the day, so the flag now also needs a split of the buyer that could have been a ratio.

## The ratio came last

- **How it showed:** The buyer's own change was refused, and only its holders were flagged. The target's had the right shares at the target's mark, 99.70 for 100 in seed -410778, until the next tick.
- **What failed:** Dropping the need for a split flagged sound holders in three cases of `ActionOrderTest`.
- **Fix:** A newly renamed stock keeps the other whose change to that symbol was refused. A split within 14 days of the renaming then raises the dispute that it would have raised had it come first, unless the two have been merged since.
- **Tests:** `ActionOrderTest`: `soItDoesIfItsRatioComesLast` and `butARenamedBuyersOwnSplitIsNoRatio`. `RareWeeksTest.aCrossedMergerIsFlaggedThoughItsRatioIsLate`.
- **Cost:** One more field for each instrument in snapshots of version 5. A buyer that is renamed and splits while a merger into it stands refused is flagged until it is confirmed.
