# A statement from between two corrections booked the second away

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as cash that was 72 off, with no flag. The corrections reached the shard after the cut-off, and the statement had only the first.
- **Cause.** The amendments' sum explained the quantity, so their cash was taken to be in the statement too.
- **Fix.** A cash break is held back if a holding in that currency has been corrected since the cut-off.
- **Test.** `LateStatementTest.itMayHaveOnlyTheFirstOfTwoLateCorrections`, `itMayHaveACorrectionThatALaterOneHasPassed`
- **Wrong guess.** Holding back only for two corrections missed the case in which the earlier one comes last, and so is never booked.
- **Cost.** A real cash break beside such a correction waits for the next statement.
