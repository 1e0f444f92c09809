# A misprint under `max_move` is trusted

This is open.

- **Found by:** a reader of the project's own records (a model).
- **How it shows:** 70 is misprinted as 97, which hides a shortfall of 7,500.
- **Tried:** I halved a stock's default to 0.2. That catches this misprint, and 129 of the ledger's 2,116 tests failed. I did not sort those that only pin the default from those that hold a true move to be quiet.
- **Why no bound can do:** A true move to any price is the same tick as a misprint of it, and some move of each size under the bound is an ordinary day's. A second tick is no witness either, as feeds repeat misprints.
  The same holds for an option within eightfold, and a fill within twofold. Only a second source of prices could tell.
- **Test:** `UnclearTermsTest.aSmallMisprintIsDoubted` is expected to fail, and `faults/prices/small_misprint_trusted.py` shows it.
