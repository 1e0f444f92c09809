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

## What is left

- What reached the wrong contract before a late split is flagged, and not moved.
- A fill that is dated over a second ahead waits for its split, and is then booked rightly. But it is remembered under the contract that had its symbol
  when it came, so its bust would reach that one.
- A renamed option is never forgotten after it expires.
