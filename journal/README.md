# The design journal

Each file has one decision: the problem, the options that were tried, and why one was chosen. [The manual](../docs) describes the product as it is now.

## Ordering and failures

- [sequencer-designs.md](sequencer-designs.md): Why the sequencer is our own, and not a Raft library.
- [write-path.md](write-path.md): Which node acknowledges a fill.
- [failover.md](failover.md): How a failover takes two far round trips.
- [restart-rule.md](restart-rule.md): Why a node that restarts must be verified by its peers.
- [fencing.md](fencing.md): Turning away a replaced process, an old folder and another history's disk.
- [pair-rule.md](pair-rule.md): How two sites go on while the third is dark.
- [detours.md](detours.md): Reaching a peer by way of the third site.
- [rolling-restart.md](rolling-restart.md): When a restarted node calls itself ready.
- [transport.md](transport.md): Several TCP connections to each peer, with copies or parity.
- [client-protocol.md](client-protocol.md): What passes between a client and a node.
- [overload.md](overload.md): One fixed window on inputs, slow followers, the length of a round, and the adaptive windows that came before.
- [admission-window.md](admission-window.md): Sizing that window by measured work, slow disks, and floods of undefined fills.
- [overload-collapse.md](overload-collapse.md): Four feedbacks that made an overload lower a shard's capacity.
- [resharding.md](resharding.md): Adding shards by forking one.
- [firm-wide-inputs.md](firm-wide-inputs.md): One order, across shards, for terms and corporate actions.
- [firm-wide-notice.md](firm-wide-notice.md): How the other shards stay fresh while shard 1 is down, and turn stale when it may be ahead.
- [api-tokens.md](api-tokens.md): Revoking a token at three sites.
- [outages.md](outages.md): When an archive, a log, a link or a name server hangs.

## State and storage

- [versions.md](versions.md): Giving the journal's meaning a version.
- [time.md](time.md): A time for each position.
- [stated-times-and-ends.md](stated-times-and-ends.md): Asking an input when it happened, and an opening where it ends.
- [disk-format.md](disk-format.md): The journal's format on disk.
- [setting-aside.md](setting-aside.md): Setting aside a data folder that can't be trusted.
- [room.md](room.md): Refusing inputs before the heap or the disk is full.
- [forgetting.md](forgetting.md): Forgetting expired contracts.
- [stated-at.md](stated-at.md): Letting the latest statement of a term stand.

## Fills and statements

- [fill-identity.md](fill-identity.md): Telling a new fill from a repeat.
- [fill-index.md](fill-index.md): Comparing a repeat with an old original.
- [text-identities.md](text-identities.md): Identities that are text, with busts and corrections.
- [one-probe.md](one-probe.md): Ruling an ExecID out for every source at once, under a keyed hash.
- [identity-store.md](identity-store.md): A day of text identities on disk, and why not RocksDB.
- [fix-reports.md](fix-reports.md): What a FIX report means.
- [declared-spreads.md](declared-spreads.md): Booking a spread in one declared form, and flagging unordered corrections and unbooked fields.
- [declared-sessions.md](declared-sessions.md): A FIX session states its hours, accounts, copy and resends, in place of four guesses.
- [fix-sessions.md](fix-sessions.md): Who keeps a FIX counterparty's sequence numbers.
- [silent-sessions.md](silent-sessions.md): How the survivors flag a drop copy that died with its site.
- [csv-loading.md](csv-loading.md): Loading a large file, or none of it.
- [reconcile.md](reconcile.md): Reconciling a statement at its cut-off.
- [booked-once.md](booked-once.md): Repeated and unpaid dividends, inputs with no time, and booking what a cut-off held back.

## Prices

- [prices-in-the-order.md](prices-in-the-order.md): How prices enter the journal.
- [shared-price-journal.md](shared-price-journal.md): Prices in each shard's journal, or in one shared journal.
- [shared-blocks.md](shared-blocks.md): Sending the shards' marks over the far link once. Kept as a patch.
- [freshness.md](freshness.md): How an answer's age is bounded.
- [late-ticks.md](late-ticks.md): Making only the holders of a late instrument stale.
- [mark-bytes.md](mark-bytes.md): Journaling prices as deltas, and why each mark keeps its time.
- [dropped-symbols.md](dropped-symbols.md): How a liquid symbol that its vendor has dropped is told from a closed market.
- [suspect-marks.md](suspect-marks.md): Which marks and fills to doubt.
- [cost-of-a-mark.md](cost-of-a-mark.md): What each mark costs a node.
- [flat-desk.md](flat-desk.md): One row for each instrument in the price desk, and the relays of a node that lags.
- [wide-book-in-nodes.md](wide-book-in-nodes.md): Why a million instruments collapsed real nodes: the open, split epochs, relays and the load generator.

## Margin

- [arithmetic.md](arithmetic.md): Exact arithmetic in longs.
- [fractions.md](fractions.md): Fractional quantities and multipliers, and floors.
- [pairing.md](pairing.md): Pairing option legs into strategies.
- [marks-on-the-ledger-thread.md](marks-on-the-ledger-thread.md): What an epoch costs the ledger thread, and what it hands to the engine.
- [terms-in-slices.md](terms-in-slices.md): What a wave of new terms costs, and how fills and prices pass it.
- [flags-in-answers.md](flags-in-answers.md): What flags cost after a crash, in the workers and on the wire.
- [repricing.md](repricing.md): When an option's vector is priced again.
- [revaluation.md](revaluation.md): Keeping every account's totals current.
- [engine.md](engine.md): Pushing marks to every account, or pulling them for the small ones.
- [families.md](families.md): Charging version 2's rules incrementally.
- [nets.md](nets.md): Nets that a fill changes in constant time, and the hardware's limits on an epoch.
- [fills-in-a-worker.md](fills-in-a-worker.md): Booking fills in staged passes.
- [epochs.md](epochs.md): What an epoch costs, what each change saved, and why the Vector API was not kept.
- [other-engines.md](other-engines.md): Engines that do not push, and the netting at anchored marks that was too inexact.
- [ground-for-a-new-engine.md](ground-for-a-new-engine.md): The interface that a second engine implements, and the harder books that judge it.
- [nets-in-records.md](nets-in-records.md): How the sheet engine stores nets, and what fills, groups and overflow cost in it.
- [sheet.md](sheet.md): One sheet of rows for a node, how the workers update it, and the speed of the sweep.
- [simd-pricer.md](simd-pricer.md): Pricing options with the Vector API, to the bits of the scalar model.
- [stress.md](stress.md): Stressing the whole firm beside live traffic.
- [span.md](span.md): Charging futures and options by a clearing house's SPAN file.
- [house-schedules.md](house-schedules.md): Each client's own terms, as surcharges beside the engine's nets.

## Corporate actions

- [splits.md](splits.md): Splits that give the same accounts in any order of arrival.
- [corporate-actions.md](corporate-actions.md): Changes of symbol, dividends and deliveries.
- [adjusted-options.md](adjusted-options.md): Options whose terms a clearing house has changed.
- [deliveries.md](deliveries.md): Checking exercises and assignments against holdings.

## Speed

- [rounds-in-nodes.md](rounds-in-nodes.md): Where a fill and a tick wait in a node, and why workers help each other in a round.
- [new-engine-in-nodes.md](new-engine-in-nodes.md): The first runs of the sheet engine in three nodes, and what they showed.
- [ledger-threads.md](ledger-threads.md): How the ledger's work is shared among threads.
- [small-core.md](small-core.md): A trading core apart from the back office, and why a fill's cost only halved.
- [partitions.md](partitions.md): Dividing the workers by account, or by risk family.
- [balancing.md](balancing.md): How many workers to start, keeping them to cores, and why accounts no longer move between them.
- [cost-of-a-fill.md](cost-of-a-fill.md): What a fill costs outside the engine, and what did not make it cheaper.
- [front.md](front.md): The apply thread at 3 million fills a second.
- [executions.md](executions.md): Executions as columns, an order's fill as one row, and a reader of its own for posted rows.
- [answer-path.md](answer-path.md): The cost of an answer, by Java and by HTTP.
- [cost-of-version-8.md](cost-of-version-8.md): What the fixes of version 8 cost.
- [pushed-answers.md](pushed-answers.md): How a desk gets the answers of accounts as they trade.
- [fix-speed.md](fix-speed.md): What a FIX report costs, and how its contracts are kept current.
- [fix-at-the-peak.md](fix-at-the-peak.md): Reading reports in place, one round trip for a batch, and why sessions fell behind at the start.
- [stream-subscribers.md](stream-subscribers.md): Encoding the stream once, and lists on slow links.
- [wait-to-know.md](wait-to-know.md): Shortening the wait from a fill to its answer.
- [passing-epochs.md](passing-epochs.md): Why fills still wait behind an epoch.
- [catching-up.md](catching-up.md): How a returning node copies the fill index, and catches up in an overload.
- [nine-voters.md](nine-voters.md): A replica and two witnesses at each site: the protocol, its model, what building it changed, and its cost.
- [start-up.md](start-up.md): From a start, or an outage, to fresh answers.
- [stalls.md](stalls.md): Why all three nodes stopped at once.
- [garbage.md](garbage.md): Collector pauses.
- [scaling.md](scaling.md): A million instruments, and many shards.
- [a-shard-of-ten.md](a-shard-of-ten.md): Why one node does not yet hold a shard's share of scale 10.
- [console.md](console.md): Keeping the console live without slowing the node.

## Testing and measuring

- [python-client.md](python-client.md): The Python client, and the container layout.
- [test-time.md](test-time.md): Building once, and testing the modules side by side.
- [slack-in-tests.md](slack-in-tests.md): How the socket tests bear a stall without weaker deadlines in the product.
- [verification.md](verification.md): Checking the promises from outside.
- [fuzzing.md](fuzzing.md): Fuzzing inputs and queries together.
- [published-margins.md](published-margins.md): Checking the rules against figures that others have published.
- [benchmark-method.md](benchmark-method.md): How the benchmark makes its load and judges a run.
- [interface-timings.md](interface-timings.md): Timing every interface.
- [what-ifs.md](what-ifs.md): Valuing only what a what-if touches.
- [kept-replay.md](kept-replay.md): Quicker questions about the past.
- [figures-of-0.1.md](figures-of-0.1.md): The figures of release 0.1.0, to compare with.
- [figures-before-the-new-nets.md](figures-before-the-new-nets.md): The figures with five workers and the old nets, also on two nodes a site.
- [figures-of-0.2.md](figures-of-0.2.md): The figures of release 0.2.0, with its runs under random faults.
- [figures-of-0.3.md](figures-of-0.3.md): The figures of release 0.3.0, with the peers beside it.
- [figures-of-0.4.md](figures-of-0.4.md): Every run behind today's figures, and those beside 0.3.0.

## Version 8

- [only-the-last-release-as-a-peer.md](only-the-last-release-as-a-peer.md): Why a rolling upgrade starts only from version 7, and how older nodes and folders are refused.

## Version 7

- [names-and-joins.md](names-and-joins.md): Reading a name at its input's time, and joining instruments whole.
- [values-in-time.md](values-in-time.md): Placing each value against corporate actions by its own time.
- [ends-of-doubts.md](ends-of-doubts.md): When an answer may end a doubt.
- [money-reported-twice.md](money-reported-twice.md): Matching dividends, totals and evening trades once.
- [formulas.md](formulas.md): Schedules, SPAN's sizes and rate classes, wrong rates and early exercise.
- [proved-spans.md](proved-spans.md): Which of a FIX session's hours count as received.
- [price-order.md](price-order.md): Which of two prices for one time is the latest, and what a watermark covers.
- [price-positions.md](price-positions.md): Ordering different sites' prices for one time by how far each site had come.
- [flags-of-queries.md](flags-of-queries.md): Where each reply's flags come from.
- [shards-agree-after-a-recovery.md](shards-agree-after-a-recovery.md): Why a recovery's dismissal compares the shards, and what it leaves out.
- [cost-of-version-7.md](cost-of-version-7.md): The benchmark before and after these fixes.
- [record-of-version-7.md](record-of-version-7.md): Recorded runs under faults, checked against the promises.
- [record-of-version-8.md](record-of-version-8.md): The same for version 8, with upgrades from the last release.
- [promises-of-version-7.md](promises-of-version-7.md): The promises, reviewed against the last release.
- [bugs-with-no-fix.md](bugs-with-no-fix.md): A review of the bugs that were judged to have no fix.
- [what-prices-cannot-show.md](what-prices-cannot-show.md): The open bugs of prices, and what each fix would need.
- [starved-tests.md](starved-tests.md): What failed on a machine short of CPU, and why.
- [tests-that-ask-once.md](tests-that-ask-once.md): Network tests that waited for less than their next call needed.
- [races-in-network-tests.md](races-in-network-tests.md): Races in the network tests.
- [what-a-member-holds.md](what-a-member-holds.md): Whole snapshots, standstills, memory images and the high-water file.
- [memory-images.md](memory-images.md): What a voter does after a pause that may have been a restore of its memory.

## Mending 0.4.0

[bugs-of-0.6/](bugs-of-0.6) has a page for each group of bugs that version 8 fixed. [bugs/](bugs) has a file for each earlier bug: who found it, its cause, its fix and its test.

- [a-week-in-any-order.md](a-week-in-any-order.md): A broker's week in any order.
- [carried-inputs-name-their-actions.md](carried-inputs-name-their-actions.md): Giving a recovered shard figures from after an action that it lost.
- [hand-prices.md](hand-prices.md): How old a price by hand may be.
- [what-cash-is-for.md](what-cash-is-for.md): Telling a deposit from a dividend's payment.
- [actions-in-any-order.md](actions-in-any-order.md): Corporate actions in any order.
- [any-venue.md](any-venue.md): A venue that loses, resends, renumbers and moves.
- [bent-checks.md](bent-checks.md): Checks that were bent.
- [callers-memory.md](callers-memory.md): One budget for callers' memory.
- [checked-tests.md](checked-tests.md): Changed tests, checked.
- [disputes.md](disputes.md): Comparing states, and settling a dispute.
- [eras.md](eras.md): Eras: what tells a recovered journal from the lost one.
- [final-outcomes.md](final-outcomes.md): Every row gets a final outcome.
- [number-exchange.md](number-exchange.md): Shards exchange their numbers.
- [one-envelope.md](one-envelope.md): One envelope for every reply.
- [one-gate-for-marks.md](one-gate-for-marks.md): Every mark is judged and dated.
- [option-model.md](option-model.md): Fitting the option model to the mark, dollar floors, and how long a price counts.
- [options-at-the-marks.md](options-at-the-marks.md): Options at the epoch's marks.
- [owed-terms.md](owed-terms.md): Owed terms, and judging a delivery again.
- [recorded-histories.md](recorded-histories.md): Recorded histories under faults.
- [session-progress.md](session-progress.md): A drop copy's progress lives in the journal.
- [stated-limits-of-clients.md](stated-limits-of-clients.md): Limits of the clients that the promises state.
- [what-a-statement-may-include.md](what-a-statement-may-include.md): What a statement may include.
- [heap-growth-in-a-month.md](heap-growth-in-a-month.md): What grows in MonthIT.
- [lossy-feeds.md](lossy-feeds.md): A price is fresh only while a site can vouch for it.
- [money-by-its-fields.md](money-by-its-fields.md): Money is identified by its fields.
- [old-terms.md](old-terms.md): Telling an old file from a true return.
- [runs-of-0.6.md](runs-of-0.6.md): Runs at scale 1 on the way to 0.6.
- [spreads-across-nodes.md](spreads-across-nodes.md): What ties a spread's forms together.
- [trade-dates.md](trade-dates.md): A trade goes by its date where the boundary is a date.

[prototypes/](prototypes) has the code of options that were tried and not chosen.
[after-version-6.patch](prototypes/after-version-6.patch), against 2925636e, has speed work on schedules and the fill index, runs on three sites and a rewrite of the manual. It failed CI and never landed, and only its bug fixes were taken.
