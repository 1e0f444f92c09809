# What reaches an account by two routes

Four ordinary habits of a back office gave wrong figures with no flag in 0.3.0.

| Habit | Right excess | 0.3.0 gave |
|---|---|---|
| A vendor's daily file repeats a dividend under a new source | -20,000 | 60,000 |
| The custodian moves a dividend's cash on the pay date | -36,000 | 44,000 |
| A euro wire that last night's statement had comes with no time | -42,750 | 64,500 |
| A give-up from before the statement can only be dismissed | -152,501 | 97,499 |

Only the chosen options below were built.

## A dividend's second identity

The instrument, amount and ex date identify a dividend as well as its number does. An input has only an ex time, and vendors give
midnight or the open, in any zone. Equal times would miss those, and so would one date in UTC, for Tokyo. Anything under 24 hours would
refuse a fund's daily dividend when the clocks go forward. So it is one date in UTC, or under 23 hours. A dividend that was taken back may be sent
again, or a wrong ex time could never be mended.

## A dividend that is not paid yet

The comparison must know what each dividend paid each account.

| Option | Why not, or why |
|---|---|
| The amount times the holding at the cut-off | Wrong for whoever has traded since the ex time, and blind to a closed position |
| Take the account back to each ex time | Needs weeks of fills, and a busy shard keeps seconds of them |
| A pay date on each dividend, and a receivable | Files need a new column, and custodians that accrue would then break instead |
| Note each payment in the account, until a statement includes it | Chosen |

Without ending the notes, an account of 75 stocks always has a recent dividend, and every fee would be held back. So the adjustment names
those that its statement included, and an account that agrees now gets an empty adjustment for that.

Holding back an exact match, with a flag, would flag most of a firm for weeks. At first it was no break at all, as with a bust, but that hid a dividend that is never paid. So it is listed, and neither booked nor flagged. The search for the unpaid ones
tries small sets and their complements, since few are paid in a day. At first only a break that a dividend would make smaller was held back, which
missed one that is netted with a large fee the other way. Now any break is, unless it is under a tenth of each dividend.

A payment that is also loaded as cash looked like an unpaid dividend for 90 days. Now cash of the same amount ends the note, so the next statement takes it out.
Until then it counts twice with no flag: only a worker knows the amount, and only the ledger's thread can flag. Leaving the cash out would swallow a true deposit of that size.

A dividend that came after a statement was taken to be in it, so a short position's payment was lost until the pay date. A statement that had it would have booked a break of its size.
So it is paid where the breaks since its ex time come to under half of it. A larger break that has another cause still hides it. At the upgrade, the dividends that no statement has covered get their notes.

## No time

The rule had two exceptions, and both were guesses: that HTTP and Java are live, and that foreign cash is an opening balance. Rows now say
what goes ahead of them in one place, for files and HTTP. Cash with no date goes to the shard with no time, as only the shard knows whether
the account has had that currency or a statement. A repeat of such cash therefore flags nothing, while a repeat of a fill with no time still does.

A split names no account. Flagging every holder with a cut-off would flag each ordinary split that is sent as it happens, so it flags only those whose
statement changed the holding. An opening that already had the new shares shows only at the next price, which is then suspect.

## Booking what a cut-off held back

A `Booking` names a position in suspense, as a dismissal does. The trade keeps its time, so it gets its splits and dividends. It is kept as an
amendment, so applying the old statement again does not take it out. So are cash and deliveries. A delivery still waits for the check of its contracts.

## Which breaks can hide a bust

Any break flagged a later bust, so a commission of 1.00 did. Asking for the bust's full size would miss one that is netted with that commission, or with missed trades.
A cash break counts from half of the bust's cash. A break in the same holding counts from a tenth, as it shows that trades there were missed, and is rare.
