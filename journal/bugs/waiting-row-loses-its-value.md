# A row that waited for its instrument lost the check of its value and kind

- **Found by:** a tester of clients (a model).
- **How it showed:** 100 thousands of a bond worth 99,000, with no price, were booked as worth 99. A bond of which 40% was left was paid for in full, as its row also stated a multiplier. Both files were refused if the bond was defined first.
- **Cause:** A stated multiplier was claimed and the value not looked at. With no price nothing was claimed, and no row claimed its kind.
- **Fix:** The value is held to the row's own multiplier at once. A position with no price claims what one unit is worth, to one digit, which anything but a bond meets, and a bond within twofold. A row that names one kind claims it.
  A price in 32nds claims a multiplier as any other does: its kind decides only an eighth of a 32nd. One that may be thousands is refused, as a trade's is.
  Only a stock's price is converted from pence, and its value is the same whether it is marked in pence or in pounds. So that value is checked at once, and the row claims to be a stock.
- **Test:** `UnclearFilesTest.itsValueMustFitTheMultiplierThatItStates` and `aPositionThatWaitsClaimsItsKindAndABondsValue`. For 32nds and pence, `soDoesOneThatIsMarkedIn32ndsOrPence` and `andIsRefusedAtOnceIfNoDefinitionCouldFitItsValue`, of which ten cases failed without the fix.
- **Weighed:** Claiming just "no bond" would flag every right bond that is loaded before its terms. A claim is looked up by its words, so its values are a fixed list.
- **Cost:** One more input for each such position, and 63 more look-ups as each row leaves suspense. A position with a value and a mark such as `1'250` needs its instrument first.
