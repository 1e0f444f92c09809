# Checking exercises and assignments against holdings

## The problem

A put that was 30 in the money was settled at 0 before its assignments came. Its seller's excess went to 350,000, with no flag, where
the right figure was -125,000. The same assignment under a second source was then booked again, for 200 contracts of the 100 held.

Both checks need the account's position. The thread that applies the journal has none: positions are in the workers, and an audit rebuilds only the
accounts that it is asked about. So no replicated state may depend on them. The options below were reasoned about, and only the chosen ones were built.

## A lapse in the money

| Option | Why not |
|---|---|
| Close the positions, and flag those that were closed | A third kind of doubt, which every valuation would have to look for in an account's past |
| Don't settle the option | Shards have different marks, so one might settle it and another not. They must forget it together |
| **Settle it, but leave its positions open, with a doubt on the instrument** | Chosen |

An instrument's doubt already flags exactly those who hold it, so each account's flag ends with its own delivery. The option also goes on counting at its
floor, so the flagged figure is near the right one. The price is a doubt for every option that expires in the money, most of them with no holder. Those are not
listed, and the alert can't count any of them.

## More contracts than were held

| Option | Why not |
|---|---|
| The node reads the holding before it journals the delivery | It misses a fill that is on its way, and two batches can claim the same contracts |
| Book it, and reverse it if the worker objects | A wrong answer can be read in between, and stays if the node dies then |
| The worker keeps what it can't book | A second suspense, with its own listing, dismissal and stored form |
| **Every delivery waits in suspense, until a node journals the worker's word that it is held** | Chosen |

Every state along the way is safe: a delivery is either booked or flagged. The worker meets an option's waiting deliveries strictly in order, so checks that
overlap agree. The node journals the word before it acknowledges, as it does for a repeat that needs the fill index. A batch of deliveries therefore costs a second commit,
and its accounts are `incomplete` for that long.
