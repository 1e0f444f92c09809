# A what-if lacked the `suspect_fill` of its real fill

- **Found by:** The author of the fixes to queries, by reading (a model).
- **How it showed:** A proposed fill at three times the mark moved the supposed equity with no flag.
- **Cause:** Only the ledger judged a fill's price.
- **Fix:** A what-if applies the same bounds to the real and the supposed mark, and flags a price that suits neither. An option at zero passes, as that is how an exercise is proposed. So does a settled one, which a first version flagged where the ledger did not.
- **Test:** `QueryFlagsTest.aWhatIfIsSuspectJustWhenItsFillIs`.
- **Cost:** The ledger also believes a fill that suits an earlier trusted price, so a what-if is stricter under an override or just after a jump. Asking the ledger would put every priced what-if on the apply thread.
