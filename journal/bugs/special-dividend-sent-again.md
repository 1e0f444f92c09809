# A dividend that was sent again as special stayed regular

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a small special dividend was sent under 0.4.0, which has no `type`, and again as `special` after the upgrade. That was a `duplicate`, and no option was flagged at the ex time.
- **Cause:** a repeat was compared by its instrument, amount and ex time alone. A copy under another identity was refused, and its type dropped too.
- **Fix:** `special` outweighs the default in either order, before or after the ex time. A refused copy makes the booked dividend special, and that one is carried.
- **Test:** `OneOutcomeTest.aDividendThatIsSentAgainAsSpecialFlagsTheOptionsAndIsPaidOnce`.
- **Cost:** None.
