# Six wrong figures of the back office of which the cluster has no sign

These are open. In each, a second firm sends the very same inputs on an ordinary day, and its figure is right. The cluster is a function of its inputs, so it must give
both the same answer: either the first is wrong with no flag, or the ordinary day is flagged or refused. Models found them all.

| The firm whose figure is wrong | The ordinary day with the same inputs | What avoids it | Expected to fail |
|---|---|---|---|
| Cash of 5,100 with no purpose is a wire of 5,000 and a dividend of 100 | A wire of 5,100 comes while that dividend is unpaid | Give `purpose` | `MayBeStatedTest.aPaymentMayBeASmallPartOfCashWithNoPurpose` |
| A statement lacks a dividend of 100, and has a deposit of 100 that nobody sent | The dividend has been paid, and the statement agrees | Send each deposit. The statement after the pay date books it | `MayBeStatedTest.soMayCashThatNeverComes` |
| An opening with no cut-off has a split that is then sent with no time, and no price has come since | The split takes effect as it is sent, as a row with no time means | Give either its time. [The next price flags it](undated-split-meets-new-opening.md) | `ActionOrderTest.soDoesTheSplitItself` |
| A call at 100 is settled at 32 for 30, with its stock's last tick at 130 | The official fixing was 132, as a closing auction or a morning's fixing differs from the last tick | Check the clearing house's file. The next statement shows the cash | `OptionSettlementTest.aMisprintNearTheRightPriceIsRefusedOrFlagged` |
| A dividend of 2% is special, and its row has no `type` | It is the regular yearly dividend, and no option is adjusted | Give `type`, or load the adjustment, which applies without it | `ActionOrderTest.aSpecialDividendThatDoesNotSaySoCallsForTerms` |

## Three coincidences that wide weeks found

- **A trade that nobody sent has just the figures of one whose bust comes after the statement.** The statement agrees, as it does on an ordinary day when a trade is busted after the cut-off. The inputs are the same, so
  there is no fix. The next statement books it. `LateStatementTest.aLostTradeMayBeJustLikeABustedOne` is expected to fail.
- **A future that only a statement has has gained just an unpaid dividend's amount, and its trade never comes.** The balance agrees, so the dividend passes for paid, as with the deposit above, and is missing until its pay date.
  On an ordinary day the dividend has been paid, and the future was traded at the statement's price. [If the trade comes, it is flagged](dismissed-money-passes-for-a-dividend.md).
- **Shares come and go between two statements, over an ex time, and nobody sends the trades.** In seed -303085 a purchase is lost, and the stock goes ex and is bought out for cash. The statement has no shares, a cash break of 795.87,
  and not yet the dividend of 166.50. Nothing names the stock, so the inputs are those of a deposit that nobody sent, and a flag would fall on every cash break in a week with a dividend.
  The statement after the pay date books it. `RareWeeksTest.sharesThatWereNeverSeenAreOwedTheirDividend` is expected to fail.

## A false flag of the same kind

A deposit of 100 with no purpose is flagged `dividend_twice` while a dividend of 100 is unpaid. The dividend's payment is the very same row, and without the flag it would count twice.
[No rule can tell them apart](../what-cash-is-for.md), and `purpose` avoids it. `MayBeStatedTest.aDepositOfADividendsAmountIsNotFlagged` is expected to fail.

## One that is no bug

A fill that comes between `export --positions` and `export --cash` is in only one of them. They are two reads, and each is right for its own moment: the manual says
"each shard at one tag" of one export, and promises nothing of two. With the same `--at` time both are as of that cut-off, and the manual now says so.
