# A fill with no time counted in the new shares

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as 1,000 shares for 1,250.
- **Cause.** It is dated as it is sent.
- **Fix.** It is flagged if its price is nearer to the old shares'. Flagging every such fill would flag each trade of a stock that has ever split.
- **Test.** `ActionOrderTest.aFillWithNoTimeAtTheOldSharesPriceIsFlagged`
