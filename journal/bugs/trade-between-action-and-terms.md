# Two deliveries that the fix for owed terms left unflagged

- **Found by:** the author of that fix (a model), on reading it again. A tester of that day's fixes (a model) showed the second on real processes.
- **How it showed:** An adjustment was dated after its split, and a fill or a late exercise from in between kept the old terms with no flag.
  And an assignment that was dated after the next morning's split, as one with no time is, delivered the old number of the new shares.
- **Cause:** The first span was looked at once, and only for deliveries. The second came with the rule that no split changes an expired option.
- **Fix:** `GapsInTerms` keeps the spans. Both cases flag the account `late_split`, in either order.
- **Test:** `OwedTermsTest.termsThatAreDatedAfterTheirActionFlagWhatWasPaidInBetween` and `OptionSettlementTest.anAssignmentThatIsDatedAfterASplitWhichItsOptionDidNotLiveToIsFlagged`.
- **Why a flag:** Dating either row back would overrule what its sender stated, and could move it behind a statement's cut-off.
