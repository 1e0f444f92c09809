# Reconciling a statement

Loading Tuesday's positions doubled what Monday's fills had bought: a shortfall of 22,500 became 15,000 of excess. A real
break came back as `duplicate`, and an opening future added its notional. A statement needed a command of its own.

## Finding an account as of a cut-off

| Option | Why not, or why |
|---|---|
| Keep each lot's trades by time, in the state | Unbounded, and on the fill path |
| Replay the journal up to the cut-off | A fill counts by its own time, not its position. It also needs a second copy of every account, and history is short |
| Copy the account as it is, and take out what is dated later | Chosen |

The later trades come from the ring that splits already keep. Once that has forgotten one, a replay that keeps no accounts
finds them, starting at the newest snapshot whose own ring had not. They are netted as they come. Splits are undone from
the lots that they keep anyway; expiries needed the settled quantity kept. A seeded test compares the result with a second
ledger that was told nothing after the cut-off.

Only the chosen option was built. Its limit: with more than 524,288 later fills and no history that far back, it refuses.

## Booking once

Comparing and then adjusting races with a late fill. Tracking each account's earliest new fill would cost every fill. So a
cut-off is journaled first, which closes the past with one comparison on the fill path, and the breaks are found after it.
An adjustment names the position at which it was found, and is a conflict if the past has changed since. That covers late
copies, second operators and reruns alike. `--apply` compares twice, so that a bad statement sets no cut-off.

## Telling a repeat from a conflict

That needs each lot's opening quantity. A second table would have doubled the lots' memory, and a copy on first change would
have been on the fill path. Each account keeps a 32-bit fingerprint for each opening instead. A collision says `duplicate`
for `conflict`, and neither changes anything. Lots that are traded flat now stay in the table.

## No default cut-off for opening positions

The time of the load would hold back the morning's fills when they are replayed at ten. The start of its day would hold back
Monday's when Monday's opening file is loaded on Tuesday. So there is `--as-of`, and no default. With none, a replayed sale turned a
shortfall of 50,000 into an excess of 75,000. Such an input is still booked, as it may be new, but it flags its account.

A split or a dividend names no account, and holdings are known only to the workers, while doubts are raised by the ledger's thread.
Doubting the instrument would flag holders that have a cut-off, and no statement could end it. So the ledger keeps, for each instrument,
the accounts that opened it with no cut-off. An opening that states one adds nothing to those sets.

Stating the cut-off afterwards ends the flag only if every input in doubt is later. Otherwise one has been booked twice, and
undoing it would need all of them kept. A statement puts that right with what exists already.

## One cut-off for every kind of input

The cut-off first covered only fills. An earlier wire, dividend or split was booked on top of an opening that had it. Now splits and
dividends pass over the accounts that they are already in, with no flag, as a history of actions would otherwise flag the whole firm.
That makes a cut-off that is too late dangerous, so a second file of positions can no longer move it.

`reconcile --apply` had two defaults that changed money. With the cut-off at now it erased the day's trades, and with no cash
it gave away 1,000,000 of shares. It has neither now.

## Inputs with no time

A file of fills with no time was dated now, so a sale that the opening had turned a shortfall of 50,000 into an excess of 75,000, with only a note from `load`. Refusing such files would stop programs
that work today. A mark on each fill would change the hot encoding. So the loader and the FIX gateway send one small input for each account ahead of the rows, with the span in which they may have
happened. The shard flags the account if a cut-off falls in it. Its cost is that loading such a file again can flag an account although every row is a duplicate.

## False breaches

A shard can't tell a debit whose positions are coming from a real one. Withholding the account could hide a shortfall, so it
is listed and flagged. The flag first lasted a minute, to spare accounts that hold only a debit. But a person who loads the
accounts and then mends a bad file of positions takes longer than that, and every borrower was then short, fresh and complete.
It now lasts until the account holds something, repays, or is named by a statement, which clears the real ones within a day.
A loader does know when it is part of the way through, and says so before and after.

## Busts around a statement

A bust has no time of its own. If the venue busted a trade before the cut-off and the report came late, the statement's break
undid the trade and the bust undid it again, unflagged. A bust of a fill that waited behind a statement cleared the flag, and
left the statement's quantity. Holding back every bust of an earlier trade would stop the ordinary bust on the next morning.
So each account keeps a week of its breaks, and only a bust that would explain one, or whose trade was never booked, is held back.
After any other break it is booked and flagged. At first only a break in cash did that, which missed a bust that was netted against missed purchases.

The other order failed too: a bust came after the cut-off and before the statement, which had it, so the break undid the trade a second time.
The comparison now tries each holding with and without its later amendments. If neither matches, two results are possible and
nothing tells them apart, so the account is left as it is and flagged. Holding back one line would leave its cash to a guess.

## Measured

The benchmark's book at scale 1 (120,000 accounts, 9,000,466 positions), three nodes and the command on one 32-core machine
that was shared with other work, at load averages of 40 to 90. One run each, but for the ranges.

| | Seconds | Another client's fills meanwhile: p99, worst (ms) |
|---|---|---|
| Nothing running | | 17, 180 |
| `export --positions` | 18 to 20 | |
| `export --cash` | 9 to 11 | |
| `reconcile --cash`, no later fills to speak of | 20 to 32 | 18, 60 |
| The same after 1,500,077 later fills, by replay | 33 | 15, 106 |
| `--apply` with 90,004 breaks | 51 | |

## Wrong guesses

- That a shard always knows the time. An idle one cuts no epochs, so the first large `--apply` was refused as being in the
  future, and a bust would have been dated before a cut-off that it followed. A node now puts its time on each batch of records.
- That the seeded test's cash would match to the last decimal. Until a split stock next ticks, cash makes up for its rounded
  mark, by millionths. The test ticks after each split, and a statement is compared to the decimals that it states.
