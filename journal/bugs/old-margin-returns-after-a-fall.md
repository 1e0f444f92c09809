# An old file brought back a margin that the exchange had raised

- **Found by:** a tester of the loaders (a model).
- **How it showed:** A future fell 6%, and its margin rose by a tenth. Yesterday's file brought back the old margin with no flag, and a shortfall was gone.
- **Cause:** A margin [followed the price](old-terms-flag-too-wide-and-too-narrow.md) if it moved at most twice as far, in either direction. A margin that did follow was not noted at all, so a file from two days before a rise passed too.
- **Fix:** A margin follows only if it moves the same way, and within two points of the price's percentage. Each margin is noted with its price, whether or not it follows.
- **Tests:** `OldTermsTest`: `aMarginFollowsThePriceOnlyInProportion` and `anyFileFromBeforeARiseOfAMarginThatFollowsThePriceIsFlagged`.
- **Wrong guess:** The direction alone is not enough, as exchanges also raise margins after a rally.
- **Cost:** A margin that is rounded in steps of over 2% can be flagged when its close comes round again. One that the exchange raises by just the price's rise is still excused.
