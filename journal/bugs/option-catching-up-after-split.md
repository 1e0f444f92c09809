# An option that caught up with its stock after a split was taken for a misprint

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** in the manual's order: the stock falls 5.5% over three days in which the option is not quoted, then splits, and the option's honest quote is `suspect_mark`.
- **Cause.** A conversion dropped the trusted quote. The old mark was then paired with the stock's present price, so the move before the split explained nothing.
- **Fix.** The trusted quote and its underlying's price are converted, unless a price in the new terms has come first.
- **Test.** `OrderPropertyCasesTest.anOptionMayCatchUpWithItsStockAfterASplit`
- **The first fix caused a false flag of its own**, once in 10,000 seeds: it read a special dividend as a fall of the stock. The cut in the strike is now taken from the trusted price too (`aSpecialDividendThatLowersTheStrikeIsNoMoveOfTheStock`).
