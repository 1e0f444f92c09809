# Every mark is judged and dated

Ticks were judged and dated. Opening prices, prices with no time and confirmations each had a way round that.

## A price with no time, and its feed

| Option | Why not |
|---|---|
| Refuse it for any instrument on a feed | Breaks the usual order of setting up, and does nothing for a change of `feed` from `manual` |
| Store it with no date from the start | The rules for splits and dividends need to know when it was sent, and any older file would replace it |
| Stay `never_priced` until the next trade | Honest, but a quiet instrument stays stale although the feed has its price |
| **Take its date away when its feed names the instrument, and ask for an image** | Chosen. One place covers both cases, and no tick does more work |

If the feed's tick is in the very epoch that follows the price, the desk may take that tick for journaled. The holders then stay `never_priced` until the next one.

## Confirmations

Naming a price makes the operator chase a moving mark, and existing files have none. So a confirmation has an identity: its words and its time, or its words
alone if it came from a row. Every shard passes over a copy. Only the deciding shard refuses the same words at a new time, and only while the instrument is in doubt, since a
shard that was down may need the confirmation again. A first copy that is both delayed and dated by a fast clock still covers what jumped meanwhile.

## A cheap option's misprint

A bound from the model would put an implied volatility on the ledger's thread, and half to twice the volatility passes little that a plain factor does not. I first tried a factor
of five, which flagged falls that `OptionJumpsTest` holds to be honest. Eight still catches a slipped decimal point. Fills keep the wider allowance, as a fill's doubt lasts until it is dismissed.

## Forgotten names

Keeping every forgotten name made the state grow, and `ForgettingTest` failed. A name is now kept for a week. After that its time goes into one bound for all new contracts without an OSI symbol, so that
no old tick ever passes. The price is that such a contract whose last trade is older than the bound is `never_priced` until it trades.
