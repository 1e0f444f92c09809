# Orders' totals were not charged after an opening or any cash break of their date

- **Found by:** A tester of the fixes for dated values (a model).
- **How it showed:** After a break of +10, the commission of 500 on a later order was left out, with a flag.
- **Cause:** A total counts from the start of its trade date, and whatever may be in a break was withheld.
- **Fix:** A total from after the cut-off is withheld only if one break is large enough to hold it. Otherwise it is taken, and flags `charged_twice`. Knowing each order's first fill would end the flag, but costs a write for each fill, in the shard or in the FIX gateway.
- **Test:** `LateChargesAndBustsTest.theTotalOfAnOrderThatWasFilledAfterAStatementIsCharged`.
- **Cost:** A total that the opening does include counts twice, flagged, until the next statement.
