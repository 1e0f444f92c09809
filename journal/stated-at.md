# The latest statement of a term stands

## The problem

Terms carried no date, so the last row to arrive stood. Version 5 [guessed a row's age](old-terms.md) from its figures, in 470 lines and four bounded tables.
Seven expected-to-fail tests showed old rows that it missed: a row that only changes terms, a request that a proxy held up, a file that 60,000 other rows had
pushed out of the tables, and anything from before the upgrade. It also flagged true returns and ordinary daily files. A true return and an old file can be the
same bytes, so no better guess exists.

## What was chosen

A row says as of when it is right, and a shard keeps that time for each column of each instrument and account.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| One time for a row, or for each column? | Each column | The row | The morning's master file may arrive after a hand edit of one rate. Both must stand, in either order |
| A row that is superseded in part | `saved`, with a reason, and `load` exits with 1 | Refusing it whole | The result then does not depend on the order of arrival, and the sender is still told |
| An undated row that defines or repeats | Dated just before the start of the UTC day | No time; its arrival | With no time, last month's dated file would silently replace it. With its arrival, this morning's dated file would be refused |
| Who dates a single edit? | The shard, from the stamp that its call already takes | The client's clock | The stamp is the same in every retry, and rises across clients. A skewed clock can't lose an edit |
| How is an edit told from a file's row? | The node sees a whole call of one input. `load` and HTTP mark their lone rows | A mark from the Java client | See below |
| Who compares times? | The deciding shard, which carries on what it applied | Every shard | Shards upgrade at different moments, so their stored times differ and they would disagree |
| An undated confirmation | Always refused | Refused only if something is in doubt | The deciding shard can't see another shard's doubts, so it would acknowledge a row that did nothing |
| A time that is ahead of the cluster's | Refused. A stored one counts as none | Keeping it | It would keep out every true row until that time came |

The first design had the Java client mark its single edits. Then no order of upgrade was safe: an old client's edits would be refused once version 6 began, and a new
client's could not be read by old nodes. A request already says whether its batch is a whole call, so the node decides, and clients of both releases work with nodes of both.
The price is that the `load` of release 0.5.0 has a file of one row taken for an edit.

### Storage

An id holds one pair of a column mask and a time for each different time. The rows of a file have equal pairs, and a small cache makes them share one array.
So a file with one `stated_at` costs a reference for each instrument, and one with a time on every row about 40 bytes. A table with a time for each of the 35 columns would take 280.

No fill or mark does any new work. For a file of 60,000 stocks applied to one ledger on a busy machine, a row took this much CPU time:

| Row | Version 5 | Version 6 |
|---|---|---|
| A new instrument | 21 to 27 µs | 33 to 36 µs |
| A repeat | 8 to 12 µs | 21 to 29 µs |
| A new price and rate | 68 to 69 µs | 32 to 38 µs |

### Names that are merged

A change of symbol onto a defined stock can be a rename, where the old name's terms are right, or a merger, where the new name's are. Version 5 chose by whether either had
had a corporate action, and flagged every term that differed, even one that the new name had left empty. The row now has a `type`, which is needed only if the terms differ.
After a rename, only a value that the new name stated, and no earlier than the old name did, is doubted. Applying that value was considered. An alias may come from a vendor's
file with the vendor's default rates, so it would have undone a desk's own rate with no flag.

### Index options

Version 5 asked for `settles` only when the names of one day's options suggested two series, which scanned that day's options for each new one. Asking only when a second option of the day
appears was rejected: the first would be saved and the rest of its file refused. Every new index option now states it, unless its root is one of nine that imply it.
`bench csv` had left the column out, although the benchmark's book has it.

## Wrong guesses

- Comparing a vector with the stored one assumed that whatever has gains is an option. An option that has become a stock keeps its gains, and the random journals stopped a replica on that at once.
- A row under a bought stock's name resolves to the buyer. Without a check of its own, it would have renewed the buyer's times.

## Second reading

A second reader, a model, checked the change and its tests. Each of these faults had a failing test before its fix.

- **A row that lost a race became an edit.** The client resends such a row in a call of its own, so the node dated an undated row of a longer call as a new edit. `Races` now marks it as a row (`RacesTest`).
- **Index options from before the upgrade were no longer checked.** Version 5 refused a second series beside an option with no `settles`, and version 6 took it with no flag. Such an option now flags its holders
  once its index has another option of its day that may be of another series (`UnstatedSettlements`). Flagging all of them was rejected, as the time of day changes no figure within one series.
- **`stated_at` was ignored across a split.** A row from before a split could set a strike, a liquid quantity or a vector in the old shares, define an option at an old strike, or change the option that had inherited its symbol.
  These are now reported and not applied (`RowsAcrossSplits`). Converting them was rejected, since vendors publish the new terms ahead of a split, so such a row may be in either shares.
  A row from after a split that has the replaced liquid quantity is reported too. Applying it would need the time at every shard, and only the deciding shard gets that.

A file of one row, an HTTP request of one row and a late copy of an edit were traced through the code, and none can bring back old terms. A Java program that replays undated rows one to a call still can, since that is the same input as an edit.

No changed test was loosened. `OldTermsTest` and `OldTermsOfOthersTest` pin version 5's guess under version 5, and each deleted expected failure has a passing case in `LatestTermsTest`.
