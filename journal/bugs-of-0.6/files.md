# Files that had a plausible wrong reading

Real brokers' exports showed four ways in which `load` booked a wrong figure and exited with 0. `MisreadFilesTest` has each.

## The printed options turned a cover into a sale

One export has `direction`, which is the position's, beside a column that says BUY or SELL. `load` took the first as the side, and offered to ignore the second.

| Option | Verdict |
|---|---|
| Drop `direction` from the headings that mean a side | Other exports put BUY and SELL there, and Action or Side can hold LONG and SHORT too |
| Always offer the contradicting column as the side | A column of puts and calls that holds only `P` would make every row a purchase |
| Judge by the words. A column of only long and short is not a trade's side unless the user says so. Offer the other column only then, and otherwise print no options | Chosen |

Reading the code found the same fault in two more forms. Two unread columns that both held the side, or both the filled quantity, were both offered for ignoring. So was a column of sentences such as "YOU SOLD".

## Equal rows with one id counted once

A broker that changes a settlement date cancels the trade and books it again under the same id. Between calls that looks like a resend, but within one file it can be seen. Such a file is refused, and `--rows-are-copies` is for files that were joined with an overlap.
Over HTTP the second row's own outcome already says `duplicate`, so nothing changed there.

## An id that was marked as text was another id

The loader now takes `="..."` and a leading apostrophe off every cell, and refuses an id in any other wrapping. `export` doubles a name's own leading apostrophe, so that its files still read back.
Refusing every marked id was the alternative. It would have kept a file that 0.6.0 loaded from being loaded again under new ids, but every user of such exports would have had to rewrite them each day.

## Eighths were read as 32nds

`452'06` is 452.75 for corn and 452.1875 for a Treasury future.

| Option | Verdict |
|---|---|
| A term of the instrument | It asks only once, but puts a field that only the loader reads into the replicated state, every client and the snapshot |
| Guess from the price or the multiplier | Another guess, which is how the bug began |
| Let the file's other rows settle it | A file can hold both kinds, and the same job would load on one day and not the next |
| Refuse a numerator from 1 to 7 until `--fractions` says. Any other form can only be 32nds, and is read as before | Chosen |

## Rows with no id

`--derive-ids` numbers a row by a hash of its content, plus its rank among equal rows. The question was what to hash.

| Option | Verdict |
|---|---|
| The row's text, or its line | A file that a spreadsheet has saved, or a longer export, would be booked again |
| Every field of the fill | Brokers rewrite old rows after a change of ticker, and spreadsheets drop seconds. Each would book the row twice with no flag |
| The account and the day, with a rank | An export that lists the newest first shifts every rank |
| The account, the quantity, the price and the minute as written | Chosen. Two different rows that share these can only give a conflict, which is flagged |

## Review

A model that had not written these fixes ran `MisreadFilesTest` against the classes of the release before. Of its 46 cases 38 failed, and the other eight are readings that were meant to stay.

Other exports showed that the advice could still turn a cover into a sale. With a `Side` of Long or Short, it offered to ignore a column that said `Close` or `EXIT`. With no side at all, it offered to ignore a column that said `Short`, and a test pinned that advice.
It now prints no options in either case, nor when the options would leave a column of long and short unsettled.

By HTTP, a price in eighths, a time since 1970 and a field such as `direction` are refused. An id is taken exactly as it is sent, so a program that forwards a spreadsheet's cells must take their marks off.
