# A trade that was sent again just after its date was dropped flagged its account

- **Found by:** A script that loads nine trade dates at once, on a busy machine.
- **How it showed:** The account was flagged, though all was booked.
- **Cause:** A batch whose acknowledgement is late is sent again. Later batches had meanwhile pushed its date out, so it was refused as unknown.
- **Fix:** A shard keeps fingerprints of its latest 65,536 trades whose dates are six days old or more. Such a copy is still refused, but flags nobody, and a drop copy counts it as a duplicate.
- **Test:** `KeptDatesTest.aTradeThatIsSentAgainJustAfterItsDateWasDroppedFlagsNobody`.
- **Later:** Busts and corrections were left out at first. They are now kept too: `norDoesABustOrACorrection`.
- **Cost:** Trades of such dates leave the fast path. The fingerprints take up to 5 MB.
