# A leg that was busted before the next was reported passed for a whole fill

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** Its summary's commission was given back with no flag. If both busts came first, the second stayed flagged, which was new.
- **Cause:** A leg was struck off for good while its order had only one instrument.
- **Fix:** An order keeps its latest 40 such legs, and judges them again whenever a leg joins it.
- **Test:** `BookerTest.bustsOfASpreadsLegsMayComeInAnyOrder`.
- **Cost:** An order with 128 legs busted by themselves stays flagged until that is dismissed.
