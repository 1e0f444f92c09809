# `mixed_units` flagged a right figure, and named a step that is refused

- **Found by:** A tester of the margin rules (a model).
- **How it showed:** An option in euros on an index with no stated currency was flagged. And correcting a flagged option's multiplier was refused, since it was held.
- **Cause:** An index's default currency was taken for the unit of its level. The test of the remedies did not pass through the check for holders.
- **Fix:** Such an index agrees with any currency. The flag says to reverse the positions first.
- **Test:** `MixedUnitsTest.anIndexNeedNotStateItsOptionsCurrency` and `theFlagSaysHowToChangeHeldTerms`. Both faults were first seen on a real cluster, where the remedy was also followed to the right figure.
- **Cost:** None.
