# A FIX session's time is received only where a sequence proves it

Version 6 presumed a session complete unless some handler saw a loss. A Logout meant that nothing was owed until the next Logon, a copy counted from 4.25 s before its
Logon, and any return ended an absence. Each of these lost fills with no flag.

## The rule

Each bookmark names its `Origin`: the connection with which its unbroken sequence began. A node keeps the origin across a Logon only if the sequence is shown to go on.
A shard turns that into one `ProvedSpan` for each session, from the origin's Logon to the last answered TestRequest. The start is dated late and the end early, so a stalled shard can only shrink it.

| Time that no span of the session covers | It is a gap unless |
|---|---|
| After a connection with no Logout, or with messages missing or skipped | Another copy's span covers all of it |
| After a Logout | Another copy's span covers the part within the declared hours |

## Options

| Option | Result |
|---|---|
| A stored set of intervals for each source, in the place of `Coverage` and `Attendance` | Not built. Each break is judged within one lease, so only the latest span is ever read, and version 6 needs the old classes for replay anyway |
| Infer a break from the Logon's number | Rejected on paper. A new sequence can pass the old number, and a connection that dies unproved hides its reset from the next |
| Take the Logout's own time as the end of a span | Rejected on paper. A stalled shard or a paused node dates it too late. The last proof is up to a second earlier, so two copies must overlap by that |
| Begin a span at the first proof | Tried. A copy whose node died at its Logon could then never be stood in for. A Logon numbered 1 begins one at once |
| Refuse `hours = "none"` without a second copy | Rejected. Nodes with a documented configuration would not start, and two copies with no hours can discard the same report |
| Flag the time before a session's first Logon | Done only if the session is overdue by then. Otherwise every new session would flag the firm |

## Cost

The rule adds nothing for each fill. Each epoch builds a short list for each declared session, as it did before.
Good conduct that looks like a loss now needs a dismissal: a reset within the hours, and a GapFill before a sequence's first report.
In `AnyVenueTest`, whose sessions last seconds and half of which are always due, unflagged accounts of well-behaved venues were 1,072 of 1,200 even with some of those dismissed.
The test now has an operator dismiss exactly those two gaps, where the venue did those things and destroyed nothing, and then requires exact figures.

## What is left

A report that is queued outside the declared hours, or before a first Logon that is not overdue, and is discarded by a reset, leaves no sign.
`ProvedHoursTest` and `UnprovenLogonTest` have these as expected failures, and `VenueRun` does not make them.
