# A summary's commission went with an earlier fill of the same second

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** Only the second of two summaries with no leg prices was charged. A bust of either fill left the wrong cash, with no flag.
- **Cause:** A summary with no charges claimed no leg.
- **Fix:** Each claims one, in the node's memory. Only a charged one's is saved.
- **Test:** `BookerTest.anUnchargedSummaryKeepsItsOwnLegs`. `ModelSpreads` now charges nothing for a fifth of its fills.
- **Cost:** None.
