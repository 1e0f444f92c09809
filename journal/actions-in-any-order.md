# Corporate actions in any order

The rule: where the order of two inputs matters, work out what the right order gives. Where that can't be known, flag whoever's shares or cash may be wrong, and say what ends it.

## Reaching accounts that no longer hold the instrument

| Option | Verdict |
|---|---|
| Workers report the accounts, and a node journals that, as for deliveries | Not built. The flag would come a commit late, or never if that node died |
| A doubt that looks for flat lots as an account is valued | Not built. Lots are keyed by instrument and book, so each value would scan them all, and it could not choose accounts by what only a worker knows |
| **A tie** | Chosen. The worker stores the instrument and cause in the account, at the input's own position. Snapshots, forks and the audit have it for nothing |

A tie flags only while the instrument has that doubt, and ends with it. It flags an account that sold out long before too: lots have no dates.

## Actions that are not booked

Taking the later version of an action would be wrong whenever an old file is loaded again, so a conflict stays a conflict, and flags. Raising the flag at chosen refusals was tried first, and missed about half of
the property test's failures. So one wrapper judges every outcome.

## A shard that was away

| Option | Verdict |
|---|---|
| Hold its timed actions until shard 1 has answered | Not built. Ticks and fills in the new shares can't wait, so shard 1's outage would stop the others |
| Undo the action, apply the input, and apply the action again | Not built. Fills, renamings and deliveries since would have to be undone too |
| **Convert the input** | Chosen. It is exact except for fractions and dividends at a settlement, which are flagged |

## What is still flagged, though more history could give the figure

A split before a later one, and a split or dividend from before a merger. Each needs lots to be taken back through an action, and nodes keep different amounts of history.
