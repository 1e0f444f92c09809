# A what-if counted pence as pounds

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A proposed payment in `GBp` added that many pounds.
- **Cause:** A query puts an unknown name in capitals.
- **Fix:** A query refuses a currency in mixed case, unless it is defined in that spelling. That also covers `USd`, and fills, prices and exposures. Lower case still works.
- **Test:** `QueryFlagsTest.aWhatIfTakesNoMinorUnitForItsCurrency`.
- **Cost:** `Gbp` is refused too.
