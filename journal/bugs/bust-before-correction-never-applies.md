# A bust that stated corrected figures waited for good if it came first

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The busted trade stood, flagged.
- **Cause:** It was judged once, when the trade came.
- **Fix:** It is judged again after each correction.
- **Test:** `BookerTest.aBustThatStatesTheCorrectedFiguresMayComeFirst`.
