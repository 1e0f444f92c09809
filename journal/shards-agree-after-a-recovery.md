# Shards agree before a recovery ends

A statement checks positions and cash. Nothing checked rates, schedules or SPAN files, so a recovered shard that lacked one answered with no flag once the recovery was dismissed.

## The rule

Shard 1 already asks every shard about a few inputs before they enter the order. The dismissal of a recovery is now one of them. Each shard answers with fingerprints of its
firm-wide values (`FirmValues`). If shard 1 or the other is being recovered and they differ, the dismissal is turned down, and the message names the first ten differences.

Only values that a resend or a restatement can put right are compared, or a recovery might never end. So splits and dividends that have taken effect are left to the statement.
Prices are not compared, since each shard takes ticks by itself, and that includes prices set by hand. Nor are aliases, or an instrument that only one shard has under that symbol.
A value that every shard has lost can't be noticed.

No resend ends some differences. If shard 1 loses a coming split and gets it again with a new number and another time of day, it refuses the first copy, which the others have.
So the dismissal can except instruments. Each shard leaves those and their options out of the comparison, and flags their holders until they are confirmed.
A switch that only skips the comparison was not built, as it would leave wrong figures with no flag. Schedules and SPAN files need no exception, since a later one replaces them whole.

## Options

| Option | Result |
|---|---|
| Shard 1 carries a digest with each batch | Not built. It needs a new input and a hash that follows every change, and can't say what differs |
| Shard 1 sends all its terms again with the dismissal | Not built. It does not help when shard 1 is the one that was recovered, and a repeat of terms can end a doubt in a healthy shard |
| The command compares the shards | Not built, as other clients would pass it by |
| The question before the order | Kept. It changes no stored state |

## Tests and cost

`TwinAccountsTest` upgrades two shards and recovers either one at random positions, and sends a random part of the lost inputs again. Twins agree whenever the dismissal would pass.
It first required that sending everything again ends the differences, and 6 seeds of 200 failed. Each had a vector or `liquid_quantity` from before a split, sent again after that split.
The test now states those anew, as the message says. `EndOfRecoveryTest` runs on real nodes.

The dismissal needs every shard to be up, and each passes once over its instruments on the apply thread. That time was not measured.
