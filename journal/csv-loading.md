# Loading CSV files

## Problem

A bad file must load nothing, yet the full book is 9 million positions, far more than one journal entry, and should load
in 30 s without being held in memory. Files come from spreadsheets, where `1.234` may be a thousand times `1.234`.

## Decision

**Read the file twice:** check all of it, then send it. Every input is safe to send again, so an interrupted load is
finished by loading again. A staged transaction in the ledger was turned down unbuilt: it needs a commit across shards and
replicated state for half-loaded files. The price is that conflicts with what the cluster already holds show only while
sending, after other rows have loaded.

**Repeated keys** cost 8 bytes a row: only if two of the keys' 64-bit hashes match is the file read again to
compare those rows.

**Spelling belongs to the file, not the cell.** The first value that can be read in only one way settles the decimal mark
or the order of day and month, and the check starts again if earlier rows were read otherwise. With no such value the row
is bad, and the message names the option to give.

## Measurements

9,059,927 positions, three nodes and the loader on one shared machine with a load average of 15 to 35; single runs.

| Version | Check alone | Whole load | Loader's peak memory |
|---|---|---|---|
| One thread, G1 | 7.9 s | 18.8 s | 1.6 GB |
| Parsing a batch ahead on a second thread, G1 with a 128 MB young generation | 4.8 s | 13.2 s | 2.2 GB |
| The same, serial collector, 96 MB young | | 14.9 s | 1.6 GB |
| The same, 256 MB young with large survivor spaces, under a profiler (kept) | | 17.4 s | 0.7 GB |

The guess that a small young generation would save memory was wrong: the likely cause is that rows awaiting their
acknowledgements overflowed the survivor spaces and were promoted. What remains in the profile is mostly cache misses in
looking up names, once to check them and once to send them.

## Parts, side by side

With one thread parsing ahead, the positions took 7.5 to 8.0 s on 18 idle cores. Each pass took about 2 s of parsing, the
second waited 2 s more on cache misses in counting the rows that would go to suspense, and sorting the keys took 2.5 s of CPU.

| Option | Check alone | Whole load |
|---|---|---|
| One thread | 2.4 to 2.5 s | |
| Three threads in a row: split, read, check (built, then removed) | | 7.8 s under a profiler; the parsing's CPU rose from 4.0 to 8.7 s |
| Four parts of 55 MB | 2.3 to 7.8 s | 7.8, 8.4 s |
| Parts of 1 MB, serial collector, 18 threads | 1.6 to 1.8 s | 5.4, 7.2 s |
| Parts of 1 MB, parallel collector, eight threads (kept) | 0.9 s | 4.0, 4.8, 5.9 s |

The second row was measured with a start-up cache whose profiles later proved harmful, so it was not a fair trial. It
could at best have halved the parsing.

Four large parts were slower than one, and slowest with the most collections. The likely cause is that a collection packs
the four parsers' objects into shared cache lines. A parser of 1 MB is gone before the next collection.

A cut may fall inside a quoted cell, and a part does not know its line numbers or what the rows above settled. So the parts
only ever prove a file clean: at any fault it is read again from the top. The keys' hashes are dealt into 256 buckets and
compared there, not sorted. What remains is the nodes' pace: in the slower runs followers applied back-pressure most often.

## What respelled files found

Five sample files were saved again in 56 to 75 ways each. Two variants were silently misread, both in `accounts`, whose only
required column is the name. A spreadsheet's `Total` row became an account holding everyone's cash; it is now refused when
its cash is the sum of the rows above. A Markdown fence became an empty account, and is refused too.

After the change to parts, six kinds of file gave no new misreading.

## Brokers' exports

Unknown columns were listed and passed over. With a `side` column and unsigned quantities, a buy and a sale were two
buys, and the command exited with 0. `111'085`, a Treasury price in 32nds, was read as a Swiss 111,085.

### Columns

| Option | Result |
|---|---|
| List dangerous headings and words, and pass over the rest (0.3.0) | Five new exports were booked wrongly with no flag: unfilled orders, a limit for the average price, `SALG` and `P/S` sales as purchases, a `WDL` as a deposit, and `Fees & Comm` dropped |
| Refuse every column that is not read, as HTTP does | Safe, but an export has dozens, and users would learn to ignore them all unread. Not built |
| List the harmless columns, and refuse the rest (kept) | All five are refused or read. A gap in the list costs an option, not a wrong book |

`Qualifier` has the headings that are read, and `Harmless` those that need not be, each with the values that change nothing.

The guess that a column of zeros is always harmless was wrong: 0 is FIX's status for a new order, a filled quantity of 0 is an unfilled order, and `is_buy` of 0
is a sale. So some listed headings are held to their test even then. Free text is not harmless beside a figure, because it may be all that says `YOU SOLD`.

The first refusal offered `--ignore-column` for every column. Pasted back, that booked the limit price again. It now offers `--column` for a side, a filled quantity and an
average price.

A commission is refused, not booked. Its sign differs by broker, it has no number of its own to be a cash movement, and
a bust would not return it.

Beside a trade, `Long/Short` describes the position, so a short cover would have been read as a sale. It is a side only
in files of positions.

### Notations

`5'120` is 5.375 in Chicago and 5,120 in Zurich. The instrument's kind does not settle it, as both are futures. The two
readings are a thousand times apart, so the defined price does; with none, the row is refused. The third digit differs
too: an exchange's 5 is half a 32nd, and a dealer's is five eighths.

A spreadsheet formats money with its own country's sign, whatever the money is. A foreign sign on a dollar instrument's
price is refused if that currency is defined, and otherwise passed over with a note. A code such as `EUR`, and any sign on
cash, always counts.

### Respelled again

Files of fills with a side and a currency, of cash, and of positions by root and terms were saved again in 69 to 76 ways
each, and loaded over the originals, where a misread row is no duplicate. No number, date or side was misread. A name in
another case or script was taken as another name, and so waits in suspense.

## Names that look alike

A no-break space inside a name made a second account. Replacing such characters in files, as is done for the spaces around a value, was turned down unbuilt. An old journal may hold
the odd name, whose fills would then go to another account or to suspense while it stayed unflagged, and a name sent by HTTP could not be read back as it was sent. So every
interface refuses them, and reads still take any name. A file's accents alone are composed (NFC), since the respelled files showed that form to be an ordinary one.
Letters of two scripts that look alike are not caught.

An export guards `=D` as `'=D`, so the name `'=D` came back as another. The guard now adds an apostrophe to that too, and every file's cells lose one.

## One validator

The file check and the ledger had the same rules twice, in different words, and only CSV and HTTP checked names.
`Validator` now holds them. The client applies the rules that need no state, and all four interfaces go through it. The
ledger applies those that need definitions, each at the point where it always did, so that old journals replay to the
same bytes. The file check calls the same methods early, so that a bad file loads nothing.
