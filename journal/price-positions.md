# Ordering different sites' prices by how far each site had come

A feed can give several prices for one source time. Each site orders its own copy's prices, but two sites' prices could first meet at the
leader, where the later date or the higher price won. Version 7 guarded that with `Handovers`, which guessed from timers when a slow copy
was involved. Each round of fixes to it left about as many failing seeds of `AnyCopyTest`.

## The rule

A copy's **position** is the watermark of its latest message. Every relay states its sender's positions and the last epoch that the
sender has applied (`Progress`). The leader keeps, for each instrument, the position at which the standing price was given.

- **A price that would win by its date waits** until its copy has reached that position, and the feed's watermark as it stood when the price first came (`PriceOrder`).
  A truthful copy has by then gone on to the later price. If it still has its own, the other copy lost a tick, and the price applies.
- **A price that loses by its date, from a later position, is dated again** if its time is a whole millisecond or second that has barely ended.
  Otherwise that site's watermark stops covering the instrument.
- **A peer's silence counts only from the epoch that it states** (`Unconfirmed`). Until it has applied a mention, or a price that replaced
  another for the same time, its watermark does not cover that instrument. `Coverage` then uses another copy's watermark, or drops the instrument.

Until version 8 is active a relay has no progress. The leader then takes the peer's last watermark for its position, and drops the instrument where a price would have waited.

## Options

| Option | Verdict |
|---|---|
| Drop the instrument whenever a price wins from behind the watermark | Built. It was right, but conflating copies that overtake each other had a late feed in 6 of 128 runs, against 1 with the wait |
| Withhold the leader's own late price and dispute it | Built first, with no price dated again. Disputes were frequent, and 32 of those 128 runs had a late feed |
| Always let the later position win | Rejected by reading. Two real ticks under a microsecond apart look like one time, so a copy that lost the second would undo it |
| Send a position with each mark | Not needed. A relayed mark is its copy's latest, and the few that are not are listed |
| Keep positions in an array of their own | Rejected by reading: a second cache miss for each tick. They take 26 spare bits of the instrument's row |

## What failed on the way

- A price that had to wait still let its site name the instrument, and a price that an image had since left out was relayed as its copy's latest. Both showed within 60 seeds.
- Earlier rows of one message were judged at the message's position, and dropped instruments on which all copies agreed.
- The first run of 30,000 seeds failed 5. In four, a slow copy passed through the price of the leader's withheld image, and the position stayed the slow copy's.
  In the fifth, a peer confirmed an epoch before it had objected to it.

## Results

Each form of `AnyCopyTest` ran 10,000 seeds: version 7 from seed 200001, and this rule from seed 300001. The share of stale reads is high
because the test breaks a copy five times a second.

| Form | Failed, version 7 | Failed, this rule | Stale, version 7 | Stale, this rule |
|---|---|---|---|---|
| Copies misbehave | 0 | 0 | 6.37% | 5.96% |
| Nodes fail too | 5 | 2 | 6.30% | 5.97% |
| Whole seconds | 4 | 0 | 8.51% | 7.98% |

Those two seeds were then fixed, and are tests. In one, a peer's mention outlived the term that had heard it. In the other, a price waited for a
watermark that had been claimed together with its instrument's drop.

With those fixes, seeds 403771 and 407786 failed among the next 10,000 with failing nodes. [A review](bugs-of-0.6/price-desk.md#review) traced them, and six more causes.

With `WholeSecondsTest`'s feed, and handlers that conflate in half of the runs, these were the shares of stale reads (512 runs before, 256 after):

| Copies | Version 7 | This rule |
|---|---|---|
| All 120 ms late | 1.05% | None |
| Each 120 to 160 ms late, changing | 9.2% | 0.002% |
| Each 0 to 200 ms late, changing | 1.7%, and an old price in 20 runs | 0.012%, and none |

A plain tick costs one more write to a cache line that it has already. The review measured no added CPU time. A relay grows by 8 bytes for each feed, and 12 more.
