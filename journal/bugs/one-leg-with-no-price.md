# A leg whose price was given as zero was booked for nothing

- **Found by:** A tester of the ledger's fixes (a model).
- **How it showed:** A summary at a net price of 3 had legs at 0 and 1. Equity was 40,000 too high with no flag.
- **Cause:** Only a summary whose legs were all at zero was rejected.
- **Fix:** A leg at zero is booked only if the legs then add up to the net price. Legs that all have prices are not compared with it, since venues price strips and packs by averages and changes.
- **Test:** `DeclaredSpreadsTest.aLegCostsNothingOnlyIfTheNetPriceBearsThatOut`.
- **Cost:** None.
