# Spreads, corrections and unbooked fields in FIX reports

## The problem

Version 5 tied a spread's legs to its summary by their figures, their times and how many orders lay between them. Each fix of that matching
left a case in which both forms were booked with no flag, and the expected failures in `BookerTest` and `TradesSentAgainTest` showed them.
It ranked corrections by their times of sending, and guessed whether two copies had sent them.

Trials with public reports also showed three fields that changed what was owed and were ignored: SettlCurrency, the charges in a report with
ExecType B, and a day of expiry whose month is not the contract's.

## What was chosen

**The session declares its form.** With no declaration, legs are booked, since a leg is a trade under every reading, and summaries are rejected.

**A summary that books no leg is an execution of no quantity** (`OrderSummary`). It must still bear charges, be busted, wait for its account and be known again after a resend.

| Option | Verdict |
|---|---|
| Put its charges on a leg | That needs the matching again |
| Flag every charged summary | A venue that charges there would be flagged on every spread |
| A setting that says which form has the charges | One more thing to get wrong, and ExecType B needs the tie by OrderID anyway |
| A new kind of input | It needs its own identity, ranks, suspense and cut-off, and a 0.5.0 peer can't read it |
| An execution of no quantity | Chosen. All of those exist already, and an order's total is one too |

`SummaryChecks` compares the times of busted fills and busted summaries, but only to end a flag. No figure depends on it.
It exists because a venue that busts only its summaries, wrongly declared `both`, would otherwise keep its positions silently.

**Unordered corrections are flagged in the ledger,** so files and early corrections are covered too. Trusting one declared copy's order of sending
would keep such trades quiet. That was not built, as resends, early corrections and new sequences each need an exception, and those exceptions were the earlier bugs.
The last one sent still stands, and `AnyVenueTest` checks that the figures are then exact with one copy.

**A foreign settlement is flagged, not booked.** It could be booked as two charges, but a correction that leaves out the settlement would keep the old exchange, with no flag.

**The lists of fields** are in the manual, and `FieldListsTest` fails if the dictionaries have a field of money or of the contract that is in none.

## Cost on the `ledger` thread

`LedgerThreadSpeed` with `-Dids=orders -Dworkers=2 -Dseconds=2 -Dfills=200000`, on four cores of a busy machine, one run each of the same build.
Each fill is an order of its own.

| Version | At a node's pace | In bursts | Allocated |
|---|---|---|---|
| 5, with a second identity and a trace | 2,794 ns a fill | 2,233 ns | 457 bytes |
| 6 | 1,008 ns | 858 ns | 46 bytes |

A plain fill with an order gains one comparison of its time with the upgrade's. A charged fill reads one more note, and a bust or correction reads and writes two. Those were not timed.

## What went wrong on the way

- A marker was first meant to be an alias of the summary. An alias can't name a trade on the other side, so each side has an empty trade of its own.
- The stricter venue model flagged linked captures that had times of their own. An alias on its way to the shard hid its trade from the gateway,
  which then took the trade's time for unknown. That fault was older, and had changed no figure.
- A broker's export in the tests gave an option by its month alone, so files have `--monthly-options` too.

## A second reading

A second reader, a model, checked this work. `AnyVenueTest` excuses three flags that it did not before. Each follows from having no guess:

| Flag | Why it must stay |
|---|---|
| Different corrections on one copy, which neither references nor their own times put in order | A resend as a new message looks like a later correction |
| A leg's bust under a charged summary | No report gives a leg's share of the charges |
| A venue that declares `both`, and amends only its summaries | Only matching by figures could say which legs are meant |

The model had stopped checking every flag of a run if any account had such an excuse. It now excuses only that account, and never a gap. With one copy, the flag of unordered
corrections no longer excuses wrong figures at any check of a venue that repeats its trades' times. `GapTest`'s unmarked leg pinned the matching, and now declares `both`.

A foreign settlement stays flagged and unbooked, for the reason given above.

Three real nodes were upgraded one at a time from 0.5.0, with sessions of plain fills, of summaries and of both forms that moved between old and new nodes.
No figure was wrong without a flag, and sending the rejected summaries again made every figure exact. That trial, and reading the code after it, found four faults in the charges of an order that spans the upgrade.
`OrderSummaryTest` failed on each before its fix.

- An order that went on being charged on its summaries was flagged for nothing.
- One that went on being charged on its legs was not flagged, though one spread could be charged in both forms.
- The doubt shared its wording with one of version 5, so the bust of an older spread ended it.
- A summary that was sent again after the upgrade could repeat the charges of legs with other OrderIDs, with no flag.

A charged order's first fill now reads one more note, only in a cluster that has been upgraded. That was not timed.
