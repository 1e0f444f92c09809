# An image that came while a node applied its journal lost a correction

- **Found by** a tester of the prices' fixes (a model). Release 0.4.0 loses it too.
- **How it showed.** A feed with one copy went on trying through its node's restart, and had corrected its last tick from 100 to 90 for the same time. Equity stayed at 10,000 for 9,000, fresh, until the next tick. An earlier doubt ended too.
- **Cause.** A first image is compared with the journal's prices, and the node had applied only a part of them.
- **Fix.** Until a node has caught up once, every message is a gap, so the feed goes on sending images. Issued tokens were refused until then already. The tester's script, which failed just before, then passed twice, and so did its control.
- **Test.** `StaleByInstrumentTest.aNodeTakesNoImageUntilItHasAppliedItsJournal`. It checks the gap, and not the figure.
- **Cost.** A feed that reaches only one site gives no prices while that site's node catches up.
- **Not examined.** An image at a running node that lags, or is loading a peer's snapshot.
