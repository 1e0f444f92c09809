# Two things that a node has not heard yet

A reader of the project's own records (a model) listed both.

## A tick that its feed skipped

A feed leaves a tick out at one site, with no gap in its numbers. That site understates its holders' ages until another has relayed the tick, by about 30 ms and an epoch. This is open.

Until the relay comes, the site has had just what it gets when the instrument does not tick, which is most moments of an ordinary day. It could wait for another site's word before each watermark counts. That adds
a trip between sites to every age, 35 ms with a metro site dark, and ends the promise that one good copy keeps all three fresh. It was not built. The promises assume that watermarks are true.
`FaultyFeedsTest.soDoesItFromItsFirstLoss` is expected to fail.

## A firm-wide input that is not acknowledged

A shard that is cut off from shard 1 lacks an input whose call has failed or still waits, and does not flag that. This breaks no promise. Such an input "is acknowledged only once all have it", and
with shard 1 down, "fills, reads and freshness elsewhere are unaffected". The cut-off shard sees the same silence in both cases, so a flag would break the second promise. Its sender is told, and its answers are right for their tags.
