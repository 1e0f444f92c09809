# What a statement may include

A break is the net of all differences, so its size shows nothing. The thresholds in [booked-once.md](booked-once.md) each let some wrong figure pass. From version 5
there are three cases: statements that agreed lacked the input, a break of just its amount had it, and any other break leaves a doubt.

## What is kept

A week of breaks for each account lost older dividends and busts. Keeping all is unbounded. Chosen: the time of the latest break, and the latest eight cash breaks, of which
the oldest stands for all before it. Accounts from before the upgrade are taken to have had breaks.

## Doubts that only a worker can raise

Whether an account was paid a dividend depends on what it held, which the ledger's thread does not know.

| Option | Why not, or why |
|---|---|
| Doubt the instrument | It flags every holder for one account's wire |
| Tie the account to an instrument's doubt | Each stock that has paid would need a standing doubt, and one `confirm` would end it for all accounts |
| Journal the worker's finding, as for deliveries | A node that dies in between loses the flag, and answers in between lack it |
| Keep the doubt in the account's own bytes | Chosen, and the only one built. It is deterministic and needs no second entry |

Such doubts are listed by `doubts` and ended by `dismiss`, but the count of open doubts in the metrics is the ledger's, and leaves them out.

## Who ends a doubt about a dividend

A statement that lacks exactly a dividend looks the same whether the dividend is unpaid or was booked twice. So that statement ends nothing, and an operator decides.
One that agrees, with the dividend, shows that it counts once.

## An opening after a statement

A statement gives every holding, so a later opening row can only double one. Holding it for an operator was the other option, but the right figure is known.
