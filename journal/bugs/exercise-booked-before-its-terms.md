# An exercise kept the terms from before a late split or adjustment

- **Found by:** a tester of the back office (a model).
- **How it showed:** An exercise that was loaded before a split of 2 for 1 bought its shares at the old strike, with no flag. After a late adjustment it was flagged, and stayed wrong.
- **Cause:** Only fills were booked again.
- **Fix:** The delivery is taken back, and booked by the terms and under the name of its time.
- **Test:** `DeliveryOrderTest.afterAWholeSplit`, `afterThreeForTwo`, `afterASpecialDividend` and `underASymbolThatTheSplitGaveToAnotherContract`.
- **Wrong guess:** The first test passed without the fix. Shuffles of four with small seeds all put the same input last, so it now takes every order.
