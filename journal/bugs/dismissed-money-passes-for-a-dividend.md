# Money that was dismissed had passed for a dividend

- **Found by:** The property test of a week in random orders, which a model wrote: seeds -182297, -259334 and 306263. A developer (a model) found the second dividend by reading.
- **How it showed:** A statement had a break of 10. A dividend of 10 came late and was taken for it. Then a deposit of 10 came and was dismissed, and equity was 20,500 for 20,510 with no flag.
  In the other, a future that only the statement had had gained just an unpaid dividend, and its trade was dismissed.
- **Cause:** Nothing kept that a break had been taken for a dividend, so it could also stand for cash, a charge or a second dividend. A dismissed trade was not checked as dismissed cash was.
- **Fix:** The account keeps each `TakenBreak`. Dismissed cash of any amount, a dismissed trade or delivery, and a late charge all go through `StatedMoney`. If their statement had a break, it can't be a dividend too,
  whichever came first. If it had none, the dividends that it was taken to include are flagged, and so are the unpaid ones if it changed the trade's holding.
- **Test:** In `MayBeStatedTest`: `soItIsIfTheCashComesLast`, `aBreakThatHeldAnyDismissedMoneyLeavesALateDividendInDoubt`, `oneBreakStandsForOneLateDividend` and
  `aTradeThatAStatementHadWithNoCashBreakMayHavePassedForADividend`. `RareWeeksTest` has the seeds.
- **What failed:** The first fix doubted only the dividends that had come. A tester of that change (a model) swept one out, dismissed the sweep, and then loaded the dividend: 20,100 for 20,000, with no flag.
  The account's history now keeps that cut-off, and a dividend from before it is flagged `dividend_twice`, whatever its size: also if the dismissed cash was only a second copy. `soMayMoneyThatWasDismissedBeforeTheDividendCame` tests it.
- **Weighed:** Flagging every unpaid dividend at each such dismissal would flag most accounts whose second copy of a trade is dismissed. The break keeps its currency, as the copy of a book that `why` uses has no terms to look it up in.
- **Cost:** A false `dividend_in_break` if a second copy of a trade is dismissed under a statement that paid a dividend, or a future that was traded at just the statement's price while one is unpaid. An account's stored form has a new flag, which only version 5 sets.

## Trades that left the holding as it was

- **Found by:** the developer of that fix (a model), by reading.
- **How it showed:** A purchase and a sale lost 100, and a dividend of 100 was paid. Their statement had no break, so the dividend seemed unpaid. Both trades came late and were dismissed, and nothing was flagged.
- **Cause:** A dismissed trade whose holding had no break was taken for a second copy.
- **Fix:** The account's history keeps the latest such trade of each instrument and direction. One that meets its opposite is treated as if the holding had moved. So is one whose instrument has expired or been settled.
- **Tests:** In `MayBeStatedTest`: `soMayDismissedTradesThatLeftTheHoldingAsItWas`, `soMayAnOptionThatWasBoughtAndLapsed` and `secondCopiesThatCouldNotUndoEachOtherFlagNothing`.
- **Weighed:** Adding up the trades' money. Charges, futures' gains and splits would each have to be right for the sum to be.
- **Cost:** Second copies of both a purchase and a sale of one instrument, or of a trade in one that has ended, flag the unpaid dividends when they are dismissed. The history's stored form has a new list in version 5.
- **Left:** If the trades, or those of one direction, [never come](no-sign-in-the-back-office.md), there is no sign.
