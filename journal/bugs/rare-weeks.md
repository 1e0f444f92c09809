# What seeds 10,000 to 100,000 of the order test found

The property test of a week in random orders, which a model wrote, found each. `RareWeeksTest` has the seeds.

| Seed | Showed | Cause | Fix |
|---|---|---|---|
| 12694 | An opening that left suspense after a merger lacked a refused split, with no flag | Only those who held the target at the merger shared its doubt | So does whoever gets its shares later |
| 36220 | An account bought and sold an option on a stock whose merger was disputed, with no flag | Only earlier holders of the options were tied to the dispute | Later traders are too |
| 24745, 25309, 52828 | An exercise or a mark was wrong after a split had come behind a later adjustment | Any further adjustment ended the flag, though the option's history stays out of order | All who have held it are flagged `late_split` until it is confirmed. Flagging only the deliveries and the mark of that moment missed a price that came later |
| 81556 | An opening came while its stock was in doubt, and the stock's settlement ended the account's flag | Only an opening that had missed an action was tied to the doubt | Every one is |
| 89425 | A statement booked the shares of an exercise that waited, and their dividend was missing | It counted as the opening of an account that had held nothing, and so as having every dividend | It opens only an account that has no cut-off |
| 87789 | A trade was busted and booked anew at another price, the new report was lost, and the statement's cash break was booked | The quantity agreed, so the statement was taken to lack the bust | A cash break is then held back. At the same price there is no break, and only the next statement shows the lost trade |
| 32161, 32763 | An option's true quote was suspect after a merger | The merger dropped its trusted quote, so its catching up looked like a jump | A merger keeps that quote |

A run with more statements, amendments and payments found one more. A stock's last price before a split came after its cash merger, and was passed over, so a fraction was paid 1.80 too much.
It now counts: `LateStatementTest.aLatePriceDecidesAFractionOfAStockThatHasBeenSettled`.
