# After an upgrade or a recovery, another shard's number could be saved again

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** a fill was sent again for an account in another shard. It was `saved` in both, and neither was flagged.
- **Cause:** shards exchanged only a log of new numbers. It started empty at version 5, and its rows were dropped once they had been heard.
- **Fix:** a shard's leader asks each other shard for its whole set, a page at a time, and journals the pages. It does so when it first knows of that shard, and when a recovery is dismissed.
- **Test:** `NumberExchangeTest`: `numbersFromBeforeVersion5AreCopiedInPages`, and `aRecoveredShardGetsBackWhatItHadHeardOnceItsOwnLostFillsAreSaved`.
- **Cost:** about 2 bytes of journal, once, for each number that is in no range. A lost fill that is sent only after the dismissal is a flagged `conflict`, where it was saved.

## What is left

A number that is used again before the copy is not noticed: while the recovery is open and every answer says `recovered`, or while the other shard has not yet
answered after an upgrade. `aNumberThatIsUsedAgainDuringARecoveryIsNoticed` is expected to fail. These were weighed, and not built:

| Option | Why not |
|---|---|
| Copy at once | The other's set has the recovered shard's own lost numbers, so every lost fill would be refused |
| Keep a shard's own numbers apart from those it has heard | Settled ranges mix the two, and are what keeps the set small |
| Log each duplicate again | It tells only of fills that happen to be sent again, and costs every repeat |
| Send the fill index, which has only the shard's own | A child's has its parent's too, which a parent that is recovered from before the fork has lost |
