# After an upgrade or a recovery, another shard's number could be saved again

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** a fill was sent again for an account in another shard. It was `saved` in both, and neither was flagged.
- **Cause:** shards exchanged only a log of new numbers. It started empty at version 5, and its rows were dropped once they had been heard.
- **Fix:** a shard's leader asks each other shard for its whole set, a page at a time, and journals the pages. It does so when it first knows of that shard, and when a recovery is dismissed.
- **Test:** `NumberExchangeTest`: `numbersFromBeforeVersion5AreCopiedInPages`, and `aRecoveredShardGetsBackWhatItHadHeardOnceItsOwnLostFillsAreSaved`.
- **Cost:** about 2 bytes of journal, once, for each number that is in no range. A lost fill that is sent only after the dismissal is a flagged `conflict`, where it was saved.

## A number that is used again before the copy

That was not noticed: while a recovery was open, or while the other shard had not yet answered after an upgrade.

- **Fix:** before a shard tells another of the numbers that it saved without that one's set, it asks which of them the other has saved itself. The other looks in its originals and its fill index,
  and the answer is journaled and flags `booked_twice`. So the state before the copy is that of any time when a shard has yet to hear, and no answer is flagged for the copy alone.
- **Tests:** `NumberExchangeTest`: `aNumberThatIsUsedAgainDuringARecoveryIsNoticed` and `soIsOneFromBeforeVersion5WhicheverShardCopiesFirst`. `DisasterIT` does it on real processes, with a number that only the fill index has.
- **Cost:** a query to each other shard for every 4,096 numbers that are saved before the copy, and a look-up in its fill index for each that it has heard of. A number whose original can't be known there is flagged.

## What is left

A shard that is recovered from before a reshard, and so forks again, asks nobody until it has the sets. Its children have its lost fills among their own originals, and every one that is sent again would be flagged.
Fingerprints can't part the two, as they are made of each shard's own ids. `aNumberThatIsUsedAgainAfterALostForkIsNoticed` is expected to fail.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Copy at once | The other's set has the recovered shard's own lost numbers, so every lost fill would be refused |
| Keep a shard's own numbers apart from those it has heard | Settled ranges mix the two, and are what keeps the set small |
| Log each duplicate again | It tells only of fills that happen to be sent again, and costs every repeat |
| Flag every answer until the copy | The flag would end with the number still unnoticed, and would fall on every account at each new cluster's start and each reshard |

From version 6 that shard asks too. Its lost fills can then be flagged falsely, which is the lesser fault after a disaster.
