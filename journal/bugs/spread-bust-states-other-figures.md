# A spread's bust undid it although it stated other legs or quantities

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Its legs named undefined instruments, or had a LegLastQty of 40 for 100 with no LastQty or no prices. Or its LastQty was that of one leg of a ratio spread. Nothing was flagged.
- **Cause:** The legs' figures were compared only if all could be read as fills, their names only if defined, and any leg's size passed for the spread's.
- **Fix:** `BustedLegs.ofNamed` ties each stated leg to a booked one by its name or root, and the shard compares whatever it states. Only the legs' greatest common divisor, or the summary's own quantity, passes as LastQty.
- **Test:** `BookerTest.soMustOneWhoseLegsAreNotDefined` and `DeclaredSpreadsTest.aBustUndoesASpreadOnlyIfEachFigureThatItStatesFits`.
- **Cost:** A bust is rejected if it names a leg by a product's code that is not its root. A summary whose ratios are not whole saves one more name.
