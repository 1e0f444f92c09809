# A charge differed by a cent in the console

- **Found by:** A tester of the console (a model).
- **How it showed:** It was 2,348.01 there and 2,348.02 from `get`. Opening one of two house charges on a stock also closed the other.
- **Cause:** The console rounded to the nearest cent, and the commands away from zero. The two charges had one key.
- **Fix:** The console rounds as the commands do, and numbers the charges that share a key.
- **Test:** `ConsoleModulesTest.aChargeIsRoundedAsTheCommandsRoundIt` and `openingOneHouseChargeLeavesAnotherClosed`, which failed without the fix.
- **Cost:** None.
