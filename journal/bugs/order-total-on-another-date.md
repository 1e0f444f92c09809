# An order's total on another date was charged again

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A commission of 500 was taken twice, or kept after a bust, with no flag.
- **Cause:** An order is kept under one trade date, and only a total looked at the others, for fills alone.
- **Fix:** Whichever form comes second looks at every kept date, and so does a bust. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `OrderTotalsTest.aTotalThatIsStatedAgainOnAnotherDateIsFlagged` and the two after it.
- **Cost:** One bit is read for each order's first charged fill. In an account with booked totals or summaries, that fill takes the general path. More busts flag.
