# Charges outlasted a correction of what they were reckoned on

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A duty of 25,000 stayed on a trade that was corrected to 5,000. So did a commission by the share, another bond's interest, and the interest in an order's total. None was flagged.
- **Cause:** Only a trade's own interest was compared, and only with its quantity.
- **Fix:** Under version 7, `OutdatedCharges` flags any sort that was stated for another quantity or instrument, unless the correction's NetMoney bears it out. Such a correction also flags an account that has a charged total or summary, as a bust does. NumDaysInterest needs its amount in a correction too.
- **Test:** `CorrectedChargesTest`.
- **Cost:** Nothing for a fill. A flat fee that such a correction leaves out needs a dismissal.
- **Tried:** Taking an overtaken correction's quantity as unknown flagged sound reports that came out of order. A capture that repeats a corrected trade was flagged too, until its details gave its figures.
- **Still open:** A charge in percent outlasts a correction of the price alone. Its basis would have to go into each fill's columns and notes. `soItIsIfThePriceChangesUnderAPercentage` is expected to fail.
