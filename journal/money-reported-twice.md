# Money that is reported twice

A dividend, an order's charges and an evening's trade can each come in two reports. The shard matched them by the nearest fit, or took no match for new money.
Under version 7 it matches once, by a stored identity, and flags where a candidate is open or forgotten.

## Options

- **Storing a pay date in a take-back** makes its resend a conflict, and misses a pay date that its dividend gains later. It stores the dividend's identity. Those of version 6 keep the old rule.
- **Only flagging an opening** before a pay date leaves no remedy, as each statement takes the dividend out again. Accruing it on the opening's shares gives the right figure from the first statement on,
  whether or not the cash had it. `AnyOrderTest` showed that this is wrong for shares that came after the ex time, so the flag stays too.
- **Flagging a cash break only for stocks that were settled** is quiet, but misses shares that were bought and sold. Any dividend of the currency counts. In `AnyOrderTest`, this flagged 6 of 300 wide weeks
  and none of 300 narrow ones in the manual's order, and the flag on openings 20 and 23. A real market has ex dates every day, so there a cash break will nearly always flag.
- **Giving a total's identity its instrument** would book both totals, but a resend across the upgrade would then be new money. The second total flags.
- **Looking at every date for each charged fill** would cost six probes for each order. A bit for each account and source says that there is no total to find.
- **Refusing a trade near a dropped date** would drop live money, so it is booked and flagged.

## The check

`AnyOrderTest` at first excused every flag and figure of an account that opened after an ex time. Now `DividendDoubts` works out which of the two flags are due, and for which dividends.
The manual's order must raise exactly those, and the figures are still compared. The test's statements used to include the unpaid dividends from before an opening, and now lack them, as a custodian's do.

## Not fixed

- Shares that were sold between an ex time and their account's opening appear in no input, unless the sale is sent. Flagging that would flag every account that ever opens.
- A spread's missing or unmarked leg still flags nothing. A fill with no charges leaves no record of its order, so the check needs a write for each fill, or a timed match by figures. Neither was tried.
