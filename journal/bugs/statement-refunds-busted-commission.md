# A statement gave a busted trade's commission back a second time

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** A fill with a commission of 500 was busted between the cut-off and `reconcile --apply`. The statement allowed for that, and equity became 100,500 for 100,000, with no flag.
- **Cause:** The refund was dated at the bust, so the comparison took it for cash that no earlier statement can have.
- **Fix:** Whatever a bust or correction pays or refunds is dated at its trade and marked as booked late, like cash that an operator lets past a cut-off. A statement then agrees with it or without it. A first fix guessed such cash by its time and held the breaks back, which flagged an account whose statement was right.
- **Test:** `BustedChargesTest`.
- **Cost:** Any other cash break in that statement is held back, as beside a correction.
