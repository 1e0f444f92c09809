# A close with no time hid the feed's price

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** Last night's 100 hid the feed's 70 at every site, and the answer was fresh.
- **Cause.** The close was dated at its load, so the feed's tick lost, and yet ended `never_priced`.
- **Fix.** The close loses its date when its feed names the instrument. See [one-gate-for-marks.md](../one-gate-for-marks.md).
- **Test.** `MarkGateTest.aPriceWithNoTimeGivesWayToItsFeedsEarlierTick` and `UndatedMarkTest`.
- **Cost.** The feed is asked for one more image.
