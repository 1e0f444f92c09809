# The runbook's list of what to send again was short, and out of order

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A house multiplier and a price by hand changed after shard 2's backup. After the listed resends and an accepted dismissal, a shortfall of 10,000 showed as none, with no flag.
  The list's order also paid a split's fractions at another price, sent a trade to the wrong OSI contract, and had shard 1 refuse actions on instruments that it had lost.
- **Cause:** The list named neither accounts nor prices, asked only for the latest instruments, and went by kind of input.
- **Fix:** The runbook asks for everything, in the order in which it first came.
- **Tried:** Six such stories ran on real nodes, once with shard 1 lost and once with shard 2. Eleven of the twelve gave the figures and flags from before the loss, with no statement.
  In the twelfth, shard 1 called a strike superseded, so shard 2 booked an assignment 5,000 off. That is left to the statement, since stating the old strike anew would put it in force in the sound shard too.
- **Still open:** Nothing notices if the operator leaves out an account's terms or a price by hand. No other shard has the terms. Marks are not compared, as each shard takes ticks by itself, and a comparison that sound shards can fail would keep a recovery open.
  `TwinAccountsTest.aLostPriceThatWasSetByHandKeepsARecoveryOpen` is expected to fail.
- **Cost:** None in the product.
