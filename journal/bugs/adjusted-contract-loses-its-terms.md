# An adjusted contract lost its own terms when it was merged

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** It was defined with its own `span_series` before its adjustment. The old series stood, and the seller needed 812,040 for 1,218,060.
- **Cause:** Only the other joins compared terms.
- **Fix:** This one does too, so the holders are flagged `old_terms` until the row is loaded again. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.anAdjustedContractsOwnTermIsNotLostInSilence`.
- **Cost:** A flag until the next load of instruments.
