# Adjusted options

## The problem

A clearing house changes an option's symbol, strike, multiplier or deliverable after a corporate action. Shortfall guessed the terms and kept the symbol,
and flagged nobody. Ten calls sold short across a split of 3 for 2 were valued at two thirds of their quote, which hid a shortfall of 2,000. After 2 for 1,
buying back the old 300 calls under their new symbol opened a position in the old 150 calls, and gave equity of 156,000 for 90,000.

The options below were weighed by worked cases, which are now `OptionAdjustmentTest` and `OptionSymbolsTest`. None was timed.

## New terms

| Option | Verdict |
|---|---|
| A rule for each kind of action | Clearing houses decide case by case, and differ. A wrong rule is silent |
| A row of `instruments` | It has no time, so fills on either side of the change can't be told apart. It also can't be told from an old file |
| A dated input, stored as one more conversion beside the option's splits | Chosen. Late fills, ticks, exercises and statements then need no new code |

A split that is not whole still scales the deliverable. That much is the same under every convention, so an exercise is right while the option is flagged.

The first plan dated an adjustment with no `effective` from when it was sent. But the market has quoted the new terms since the open, so that
would convert a quote of 10 once more, to 6.67. It now takes the time of the action for which the option is flagged.

## Symbols that change hands

After 2 for 1, one symbol means one contract before the split and another after it.

| Option | Verdict |
|---|---|
| Keep the symbols, and flag every chain | Each ordinary split would need a file of adjustments |
| Rename, and read every name as it is now | A late fill, or a statement from the night before, lands on the neighbouring strike |
| Rename, and read a name as of its input's own time | Chosen. A fill pays one comparison |

A freed symbol needs an id for its next owner. Handing it the unused id of the new symbol looked neat, but a fill that had waited under the new symbol is
remembered by that id, and its bust would have reached the next owner. So a freed symbol gets a new id.

A special dividend moves each strike onto the next one's symbol. Sorting the file would serve only CSV, so a row waits for its symbol instead.

## A name has a span at both ends

Version 3 ended an option's old symbol at the renaming, but gave it the new one for all time. That passed every test, because each defined the whole chain, and
the neighbour's lost symbol covered the past. A firm defines only what it holds. A clearing house's list then walked one option down the chain, to a strike of 60 for 90, and
the old 50 put's fills and quotes reached the old 100 put.

| Option | Verdict |
|---|---|
| Refuse a second adjustment of one option at one time | It mends the list, and nothing else |
| Give every option a span from its definition | Each new option on a stock that ever split would keep a record for good. Comparing an input's time with the stock's splits gives the same answer |
| When an option takes a name, close the span of whatever the name meant before, defined or not | Chosen. An earlier input finds an undefined contract, and waits or is refused as for any other |

An input with no time of its own, such as an opening that waits, goes by its journal position, so a span records that too.

An adjustment that waits used to be filed under its option, one each. But the option is not known until the row's time: a second list, sent ahead, names the
contracts as the first will leave them. So rows are kept by name and time, and the name is read when the row takes effect.

FIX and files find an option by its strike, outside the ledger. Fetching the catalogue as of each report's time would cost a call for each, so the catalogue carries the
past terms of the few options that have any.

`NameSpansTest` sends random chains, lists and trades in random orders, to a shard that has the lists ahead and one that gets them late. It found two faults in my first
version. A row for an undefined series flagged the neighbour that was about to give up that symbol. And an execution that was busted while it waited
came back under today's symbol, so its repeat was a conflict (seed 134).

The code did not get shorter, as I had hoped. The old readings must stay for old tags, and the guess that stops a reloaded file of positions from opening a symbol's next owner is still needed, since such a file has no time. It is
narrower now: it had also dropped the second of two equal positions in neighbouring strikes.

## A reused ticker

A late fill under a reused ticker went to its new owner, so a name that is taken from another instrument now has a span too.

| Where its time comes from | Verdict |
|---|---|
| The time of the row's arrival | A change that is loaded in the evening would send that day's fills, closes and statement to the old company |
| The same, and a flag on whatever is dated earlier | Fills, prices, openings, statements and dividends would each need a flag of their own |
| The row must state it | Chosen. Such a row is rare, and every other change of symbol still needs no time |

A site hears of a renaming a commit after the journal, and meanwhile gives quotes to the old owner. Epochs could carry the name that each quote came under, but every tick
would pay for that. Dropping the old owner's quotes for a moment would leave an old mark unflagged. So a quote from the next second is used, and doubted until a later one.

## What is left

- A site whose ledger is over a second behind at a renaming can give later quotes to the old owner, and only the checks on prices can flag those.
- What reached the wrong contract before a late split is flagged, and not moved.
- A renamed option is never forgotten after it expires.
