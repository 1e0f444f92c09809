# Nothing withdrew a split that was still to come

- **Found by:** a reader of the project's own records (a model), with no script.
- **How it showed:** A split that was put off or misprinted took effect all the same. Undoing it afterwards lost fractions, and left its options owing terms.
- **Cause:** The calendar only added splits.
- **Fix:** The opposite ratio at the same time withdraws it, with its options' adjustments. Both keep their identities, and are always carried together. A shard that was away until after that time undoes the split, and flags its holders.
- **Test:** `ActionOrderTest.aSplitThatIsStillToComeIsWithdrawnWithItsAdjustments`, `PropagationTest.aWithdrawalReachesEveryShardAndUndoesASplitThatCameFirst`.
- **Not chosen:** Letting a row with the same identity replace it. A late copy of the first would replace it back.
- **Then:** A tester of the fix (a model) showed that an adjustment which was loaded again took effect alone, and that a second source's withdrawal became a reverse split. Both are now refused, and flag the holders until a confirmation: `ActionOrderTest.copiesOfWhatWasWithdrawnAreRefused`.
