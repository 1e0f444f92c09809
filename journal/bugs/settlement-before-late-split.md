# A settlement that came before an earlier split was paid on the old shares

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as 62,000 for 124,000, for good.
- **Cause.** A split passed over what had been settled, and a settlement has no time.
- **Fix.** `Arrivals` keeps when it came. A split from before then flags those who were settled. Nothing says which shares the price was for, so it is not paid again.
- **Test.** `ActionOrderTest.aSplitThatComesAfterALaterSettlementFlagsThoseWhoWereSettled`
