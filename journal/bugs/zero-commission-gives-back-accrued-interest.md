# A correction's commission gave back a bond's accrued interest

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A bond's fill had `12=0` and 20,000 of interest. A correction of its price had `12=0` alone, and equity rose by 20,000 with no flag. A correction to ten times the face kept the old interest, also with no flag.
- **Cause:** A correction that stated any charge replaced them all, and one that stated none was never compared with them.
- **Fix:** Under version 7 the commission, the fees and the interest each stand from the highest-ranked report that states them (`ChargeRanks`), in any order of arrival. Interest that was stated for another quantity flags the account (`OutdatedCharges`). A correction's NetMoney is compared with all the charges that then stand, so a venue that drops a fee by leaving it out is noticed.
- **Test:** `StatedFieldsTest.aCorrectionsCommissionOfZeroDoesNotSilentlyGiveBackAccruedInterest` and the three tests after it.
- **Cost:** One note for each trade whose correction states charges. Nothing for a fill.
- **Limit:** A fee that a correction leaves out is taken to stand. With no NetMoney, nothing shows that the venue meant to waive it.
