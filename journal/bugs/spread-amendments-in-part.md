# A spread's amendment that fitted only a part of it raised no flag

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:**
  - With `summaries`, a bust for 4 of 10 lots, or one that listed one leg of two, undid the whole spread. A correction to a LastQty of 0 left it whole if its legs gave the order's LegQty.
  - With `both`, a busted butterfly kept its third leg, and busts in another stock ended a busted summary's flag. One leg's correction ended the flag of a summary that had given three legs new prices.
- **Cause:** A bust's LastQty was compared only if no leg had a size, and its legs were counted only if they could be read as fills. A LastQty of 0 passed for the whole order's. A summary's bust awaited any two busts of its time, and its correction one for each new quantity.
- **Fix:** The first three are rejected. A summary's bust awaits one for each leg, in that leg's instrument if the summary names it. Its correction awaits one for each leg whose quantity, instrument or price it changes.
- **Test:** `DeclaredSpreadsTest`.
- **Cost:** Nothing for a fill.
- **Still open:** `DeclaredSpreadsTest` has an expected failure for each.
  - A summary's own price, symbol and side are not kept, so a bust that contradicts only those undoes the spread that it names.
  - Another order's amendment in that second can still answer for a leg's: a bust in that leg's instrument, or any correction. Most fills' orders are not kept.

## A regression across the upgrade

- **Found by:** A tester of the fixes (a model), who made trades under release 6 and amended them after a rolling upgrade.
- **How it showed:** A sound bust was rejected, and flagged its account, if the spread's LastQty was not its legs' greatest common divisor, as with ratios of 2 and 2.
- **Cause:** The new comparison needs the summary's quantity, which release 6 did not keep.
- **Fix:** A bust whose legs are their stated ratios of its LastQty is judged by those legs alone.
- **Test:** `SoundReportsTest.aBustOfASpreadWhoseRatiosAreNotInLowestTermsAndWhoseQuantityWasNotKept`, which failed before.
- **Still open:** Such a bust with no ratios is rejected, as nothing tells it from a bust of a part. `SoundReportsTest` has an expected failure for it, and for three other false flags from that run.
