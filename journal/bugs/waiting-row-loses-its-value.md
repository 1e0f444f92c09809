# A row that waited for its instrument lost the check of its value and kind

- **Found by:** a tester of clients (a model).
- **How it showed:** 100 thousands of a bond worth 99,000, with no price, were booked as worth 99. A bond of which 40% was left was paid for in full, as its row also stated a multiplier. Both files were refused if the bond was defined first.
- **Cause:** A stated multiplier was claimed and the value not looked at. With no price nothing was claimed, and no row claimed its kind.
- **Fix:** The value is held to the row's own multiplier at once. A position with no price claims what one unit is worth, to one digit, which anything but a bond meets, and a bond within twofold. A row that names one kind claims it.
- **Test:** `UnclearFilesTest.itsValueMustFitTheMultiplierThatItStates` and `aPositionThatWaitsClaimsItsKindAndABondsValue`.
- **Weighed:** Claiming just "no bond" would flag every right bond that is loaded before its terms. A claim is looked up by its words, so its values are a fixed list.
- **Cost:** One more input for each such position, and 63 more look-ups as each row leaves suspense.
- **Left:** The value of a row that waits is not checked if its price is in 32nds or pence.
