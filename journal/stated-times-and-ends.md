# An input states when it happened and where it ends

## The problem

Several rules filled in a missing fact from the moment of an input's arrival or from its figures. Each was right on most days, and gave a wrong figure with no flag on the others.
Expected-to-fail tests and trials with public reports showed these:

| The guess | How it failed |
|---|---|
| An account that owes cash is half loaded, and any other is whole | An account that opened with the proceeds of short sales showed them all as excess |
| A split with no time takes effect now | It converted an opening that had the new shares already |
| A repeat within five minutes, or with no time, is a copy | A source whose numbers started again lost a fill |
| A statement allows for a bust if that explains a difference | An unsent trade with the busted one's figures was missed |
| A price that changes nothing is a duplicate | A close that had lost its zone was dropped, and `load` exited with 0 |

## What was chosen

**Openings.** Only the sender knows where an opening ends, so it must say so. Letting a file of positions end its accounts was considered, and would need no option. It was rejected
because longs and shorts can come in two files. An account with no cash and no cut-off is not flagged, so a program that opens accounts for new clients needs no change.
The end is a `LoadNotice` with a field that version 5 drops. A new kind of input would have made `load --complete` fail during a rolling upgrade.

**Splits and cut-offs.** A split always needs its time. An opening needs its cut-off only if its instrument has already had a split or a dividend, because every other order of
arrival was flagged before. So `UndatedOpenings` and `DatedRows` stay in use: they raise flags, and guess no figure.

**Repeats.** Times are compared at the coarser of their precisions, which is read from their trailing zeros. A live row with no time is booked, and only its repeat is flagged.
A file of such rows is refused, since running an interrupted load again would otherwise flag every account in it. The first attempt flagged a client's own resend of undated
cash after a failover, so such cash is now recognised by its request id. Exercises and assignments had never been compared by time at all, and now are.

**Busts and corrections.** One that was made before a cut-off is in that statement, and is not booked. One with no time flags its account if a statement has its trade.
A dated one still holds back its holding's other breaks. Booking them looked safe, but the statement may have an earlier correction that a later one has replaced.

**Superseded inputs.** A fifth outcome would have broken clients that read outcomes by their ordinal, so it is `refused` with a fixed prefix. A superseded price is still carried to the
other shards, since each takes its feed's ticks by itself.

**Ragged files.** Refusing every file whose rows differ in width would refuse many that can't be misread. So such a file is refused only if two of its cells could be one number.

**OSI symbols.** They are resolved where the row is read, as for FIX, so that one trade has one fingerprint by every interface. An automatic alias in the ledger was rejected: shards would have to agree
on it, and splits rename these symbols. The HTTP gateway asks the cluster only about a symbol that it has not seen defined.

## What is left

- A number that is reused within the precision of its times, or on the same date in rows with only a date, still looks like a copy. Both worlds send the same bytes.
- Cash with no time that opens a foreign balance looks like a later movement with the same number and amount and no time.
- An account that was defined before version 6 keeps its old rule, even if its positions come after the upgrade.
- No rule here adds work for a plain fill or mark on the `ledger` thread. Times are compared only for repeats.

## Review

A second reader, a model, checked the change and every test that it altered. It found three faults, and saw a test of each fail before its fix.

- **A withdrawn claim could hide a wrong currency.** The `load` command of 0.5.0 sends one claim about an undefined instrument for all the rows that make it. The shard dropped that claim
  if its own trade had been busted, so the file's other rows went unchecked. A claim is now dropped only if its sender says that it speaks for one trade (`DropCopyInputsTest`).
- **FIX dated a bust or correction by its sending** if it had no TransactTime of its own. That was the last guess of this kind. Such an amendment is now undated, as it would be in a file (`BookerTest`).
- **A late copy of a request could leave an account `half_loaded` for good.** If two loads of one account overlapped, a copy of the first load's opening notice could arrive after that load had ended.
  It then took the second load's next position for its own. The shard now knows that copy by its request id (`OpeningsTest`). 0.5.0 has this fault too. It would explain one failure of `BenchTest`
  on an overloaded machine, where a loader's batches overlap in this way, but that run was not reproduced.

Two tests had become weaker. `AnyOrderTest` had stopped sending undated amendments, and now runs every week both ways. In the manual's order, the undated weeks must have the right figures even where
they are flagged `bust_after_statement`. It also excused any superseded input, and now excuses only prices. The other changed tests pin the new rules as strictly as they pinned the old.

The tests of files had not been seen to fail, so their inputs were given to 0.5.0. It loaded `1,500` as 1 and a header record as a position, refused the side `BC`, left an unpadded OSI symbol in suspense,
and called a close with a zone a duplicate.

`StatementApiTest` still expected an undated amendment to leave its account unflagged. It now expects the same figures as before, with no flag if the amendment has a time and with one if it has none.
