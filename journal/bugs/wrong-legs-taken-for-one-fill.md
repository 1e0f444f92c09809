# A summary's commission could go with the wrong legs

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** With no leg prices, and two fills in one second, a bust left the wrong cash with no flag. The tester saw it once after a failover, and the two-copy test found another way in seed 431.
- **Cause:** The shard's traces began at a second leg, which then passed for the first. And lone busts in two equal fills passed for one whole fill.
- **Fix:** A trace says whether it is a later leg. If an order's first legs share their time exactly, so must a whole fill's.
- **Test:** `BookerTest.tracesThatBeginInTheMiddleOfAFillLeaveTheFirstLegTheSame` and `loneBustsInTwoFillsOfOneSecondAreNoWholeFill`.
- **Cost:** Nothing. Fills of the very same time and size were [mended later](equal-fills-pass-for-one.md).
