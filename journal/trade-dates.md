# A trade goes by its date where the boundary is a date

An evening session belongs to the next trade date. Version 7 turned every date into a midnight and compared trades by their times. So a statement
took an evening's futures out again, and an overnight buyer was paid the next day's dividend. Neither raised a flag.

## The design

**A cut-off shows that it is a date by its value.** It is the last nanosecond before a quarter of an hour, as the rules for evening actions already assumed.
The date follows by rounding, so the ledger needs no time-zone rules, and no message or stored cut-off changed. Zones span 26 hours, so offsets of
11 hours or more behind UTC, or over 13 ahead, would name the wrong date. There `TradeDays.cutOffOf` gives a time.

**An action needs a separate fact.** 14:30 UTC is both New York's open and Adelaide's midnight, and 06:00 UTC is both Tokyo's close and Chicago's midnight.
An `ActionDate` goes ahead of the action, as an `UnknownTime` goes ahead of a fill. A field on each of the five kinds of action was rejected, because
the rules for repeats compare those records, and a vendor's file that was loaded before the upgrade must still be a repeat after it.

**The rules for actions still compare times.** An execution whose date and time disagree about an action is booked at the nearest time on the side of its date.
Its own time stays in its identity record, since copies under two trade dates are matched by time. The recent fills keep the time and the date, and are placed
when they are read, so the trade and the action may arrive in either order.

**An inferred date decides nothing.** A FIX report without tag 75 gets the calendar date of its time in the session's zone, which is UTC by default.
In Sydney's summer the first hour of trading has the previous UTC date, so going by that date would pay those buyers a dividend that they don't earn. Such executions
carry a bit, in the column that has their side. A node of version 7 rejects a purchase with that bit, and the client then sends the batch without it.

## Options that lost

| Option | Why not |
|---|---|
| Move each execution's time to the start of its trade date as it arrives | It needs the market's zone, misplaces the trade against a cut-off of 20:00, and dates it in the future |
| Keep the moved time in the identity record | An evening's copy under the other trade date would no longer match, and would be booked twice |
| Learn for each source whether it states dates | One report without the tag would silently switch a whole venue back to times |

## What stays open

- Numbered fills have no trade date. A file that gives one beside an evening's time flags the account when a statement of the day before books a break, but a dividend or a split still goes by the time.
- If over 524,288 fills come between an overnight trade and the ex time, the shard no longer has that trade, and flags the stock's holders `late_dividend`.
- A trade under a reused ticker that comes before the change of name is booked in the former owner, and is flagged when the change comes.

Numbered fills pay for one more shift in the ring of recent fills. An execution in the daytime pays for three comparisons. The review below timed both.

## Review

A model reviewed this work with about 25 accounts on a local cluster, by HTTP, files and FIX, in five time zones. Each mended fault has a test that failed first.

| Fault | Remedy |
|---|---|
| A trade that was entered on Thursday under Monday's date was taken out by Wednesday's statement, with no flag. Version 7 had kept it | It is left out of the comparison, and the account's breaks are held back. "Backdated" starts at 06:00 UTC on the next day. A margin from the cut-off was rejected, since a firm in Singapore has true American trades nine hours after its midnight |
| The refund of an overnight trade's commission, by a bust before midnight, counted in the day before, although the commission did not. The statement booked the difference | Late cash follows its trade's date too |
| `11:59:59.999999999-05:00` passed for Bangkok's date, and the afternoon's trades were taken out | A time that is written in a zone stays a time. One in UTC can't, because replies print a date's cut-off that way and callers send it back. That and Java's `Instant` remain a known issue |
| A file of numbered fills with times in UTC and a Trade Date column needs no `--time-zone`. A statement in New York's zone then took its evening trades out with no flag | With no zone, the date of an instrument in dollars may start as late as midnight in Chicago |

The cost was measured as CPU time of the ledger's apply thread, with one worker, 20,000 accounts and 10,000 stocks. Each figure is the range of four runs' medians, on a busy machine. They include all of this release's changes.

| Nanoseconds for each | Release 0.6.0 | Now |
|---|---|---|
| Numbered fill | 134 to 161 | 147 to 162 |
| Execution | 626 to 716 | 718 to 767 |
| Execution, once actions have been given as dates in both New York and Auckland | | 1,000 to 1,183 |

The last row is the worst case. The hours in which all zones agree on the date are worked out for the whole shard, so each execution outside them looks up its instrument and its underlying.
