# Faults of a drop copy for which no fix is possible

For each, two worlds give the cluster the same inputs, and need different answers. A model worked them out. Each has a test or a script that is expected to fail.

| Fault | One world | The other | Shown by |
|---|---|---|---|
| A venue that never logs on flags nobody | It trades, and its drop copy is down | It is night, or a holiday. Sessions have no schedule, so a flag would last all of every night. An alert fires for a session that is logged on nowhere | `TakingUpTest` |
| An option with only a month is the third Friday's | The venue traded a weekly one, and left its day out | It traded the monthly one, which is what a bare month means in FIX and in the manual. A refusal would meet each such fill in any stock that has weekly options | `BookerTest` |
| A venue loses its store before any report of its numbering has come, and the Logon is not past the old numbers | The numbers that it gap-fills were reports | They were Logons that never arrived, or heartbeats that a cut swallowed. It has no older report by which to show that its store is whole. A flag would follow every failover before the day's first fill, and nothing could end it | `NumberingTest` |
| A spread's forms under different OrderIDs are both booked if over 100 orders apart, unless the legs are marked and of the summary's time | They are one trade | The account traded the same sizes at the same prices again, as one that trades all day does | `BookerTest` |
| One trade under two sources and two ExecIDs, or as numbered fills, is booked twice | They are one trade | An order was split evenly between two venues, and filled at one price in one second | `BookerTest` |
| A gap flags every account | The missing report is for an account that has traded there | It is another account's first trade there. Sparing that account was [a wrong figure with no flag](gap-misses-first-time-account.md), and no input says whom a source may trade for | `SessionsTest` |
| A node that is killed while its Logon waits flags every account | The venue never answered | It answered and sent fills, to a node that was paused or had just died, and then resets its numbers. The node has read nothing in either, so no note on its disk can tell them apart | `faults/fix/killed_while_dialling_flags` |
| So does a dialled connection that dies just after it begins a new numbering, if the next Logon is past the old one's numbers | The next Logon goes on with that numbering | It is of a third, and the dead connection's fills are gone. No report of the second was saved to tell by | `TakingUpTest` |

In the last three, the only other answer is a lost fill with no flag.

A session now [declares](../declared-sessions.md) its hours and accounts, which tells the two worlds apart for the venue that never logs on, the gap that flags every account, and the node that is killed while it dials at night.
