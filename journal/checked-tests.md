# Changed tests, checked

A test that fails may be replaced only by one as strict. These verdicts on the changes since 0.4.0 are by a model that wrote none of them.
It read each changed or deleted line of the older tests, and ran those that it restored.

## Looser, and restored

| Test | What was lost | Now |
|---|---|---|
| `LongCallTest` | Its call of 60,000 rows could end in 503, and its fill was sent until it passed | As in 0.4.0, with the newer check that the last account did not exist at the fill's position. See below |
| `StreamTest`, `ConsoleTest` | After failures, their large calls were cut to 1,000 rows and sent again on 503 | As in 0.4.0 |
| `FlowControlTest` | The bound of 2,000 positions grew with whatever was sent again, so a storm of resends would pass | The old bound, which holds at 1,238, beside the newer check of what goes to the leader |
| `EnvelopeTest` | Any `epoch` anywhere in a reply passed for its tag. An acknowledgement's token was checked only by waiting for a good one | Each route has its tag in a stated place. The first token must be current or marked |
| `RepricingAuditTest` | Its first tick no longer moved the price, so it asserted that nothing changes nothing | The tick of a cent is back. The new figure is from a separate Black-Scholes calculation |
| `MixedJournal`, `RandomJournal` | Vectors were for a random or an old price, and seldom stood | They are for the underlying's mark. See the counts below |
| `SilentSessionTest` | It was rightly pinned to version 4, but three cases had no twin under version 5 | `SessionsTest` has them: a late renewal after a Logout, clearing one account, and over 100,000 accounts |
| `StepAsideTest` | Three workloads were replaced, with no reason on record | Old and new both run |

How often an option had a supplied vector that stood, after each body of 60 journals:

| | 0.4.0 | Loosened | Now |
|---|---|---|---|
| `MixedJournal` | 13.8% | 0.4% | 12.0% |
| `RandomJournal` | 20.2% | 13.4% | 17.5% |

**`LongCallTest` fails on a starved machine.** It failed in its first run here, at a load average near 60 on 32 cores: the long call got 503 after 4 s.
To look for a regression, it was then timed 15 times in each release, and passed each time. The call took 0.6 to 1.7 s against 0.4.0's 0.5 to 2.1 s, and on two cores
2.1 to 3.6 s against 1.9 to 3.1 s. The fault was the product's, and old: a call had 4 s however well it advanced. It has [since been fixed](bugs/long-call-on-slow-nodes.md).

## As strict, or rightly changed for a new rule

| Test | Why |
|---|---|
| `StateHashesTest` | All eight cases keep their verdicts, after one common snapshot. The rest is new |
| `ShardRoomTest` | One full heap no longer stops the shard. The old assertions are made of two |
| `GapWatchTest` | Its class is gone. `SessionsTest.aGapThatIsFilledJustBeforeALogoutEnds` has its case, though for the shard's part only |
| `OutageTest` | A Logon now waits for the cluster, and that is asserted. Equity and losses are as before. Another test there still covers a resend after a restart |
| `UpgradeIT` | Its waits are for flags that a lease raises or a resend ends, and the exact figures follow. It would not notice a flag that comes and goes during the last wait. A rate that is left out must have been the default |
| `MonthIT` | One tick a day bears out its settlement, which is now judged. Its limits are unchanged |
| `GapTest`, `SilenceTest`, `DropCopyInputsTest`, the dark drop copy's figures | A gap flags every account, so each case has its own cluster |
| `BookerTest` | A bust that misstates its quantity is now rejected |
| `TextIdentityTest` | A trade that is stated as its correction left it is a duplicate, and the conflict is asserted with other figures. Its stored format is pinned for version 4 only |
| `RepricingTest`, `MovingMarketTest` | Bands are version 4's. Version 5 must equal a full repricing, where 5% was allowed |
| `ActionsAuditTest`, `ExpiryAndOverrideTest`, `OptionAdjustmentTest`, `OptionSymbolsTest`, `SuspectPricesTest`, `ManualPricesTest`, `OpeningsTest`, tests that give a vector its price | Their inputs would now be refused or flagged. The same figures are asserted |
| `BookedOnceTest`, `StockMergerTest`, `LocalIndexTest`, `BadTickTest`, `BrokerExportsTest`, `DoubtsApiTest`, `HungArchiveTest`, `PropagationTest`, `ReadTest`, `SubmitTest` | An exact assertion follows the new rule |
| The simulator's `Trader`, and the sequencer's `Checker` | A refusal for room, or a loss, is excused only in new runs that fill heaps or destroy two sites |

## Later changes, by a second checker

Another model that wrote none of the code read each changed or deleted line of the older tests from there on.

| Test | Verdict |
|---|---|
| `DividendTest` | **Looser, and restored.** Its refusal of a dividend from before a split went with version 5's rule, but version 4 must still give it in a replay. That is asserted again |
| `LongCallTest`, `HttpCluster`, `StreamTest`, `MonthIT` | They have every line of 0.4.0's, and only additions. `HttpCluster.post` does not try again |
| `StepAsideTest.anIdleLeaderThatIsShortOfRoomTakesASnapshot` | As strict. Roaming subscribers add entries, so the shard was not idle. It still asserts that no entry came |
| `ShardRoomTest`, `RandomJournal`, `OptionAdjustmentTest` | As strict. An exercise that was only flagged now has its exact cash asserted |
| `ActionsAuditTest` | Its call has another strike, and is confirmed as unadjusted. Every old figure is asserted |
| `StockMergerTest`, `PropagationTest`, `OpeningsTest` | An exact assertion follows the new rule |
| `PipelineTest`, `RawVenue`, `Relay`, `LongRepliesTest`, `RestartedNumbersTest`, the callers of `attest` | Only signatures changed |
| `BookerTest` | A currency pair is now cash. The same 10 euros and the flag are asserted |
| `BookedOnceTest` | A break of 99 no longer passes for a dividend of 100: both are booked, and the flag is asserted. The old table of flags still runs under version 4 |
| `StatementApiTest` | **It asserts less, as the product does less.** A dividend's payment that was loaded as cash was taken out by the next statement, and is now flagged until an operator reverses it. The flag, its end and the exact equity are asserted |
| `PlainShard`, `PlainUnquoted`, `PlainVectors` | They follow new rules, and are still compared exactly. `PlainUnquoted` takes more from the ledger's own `MarkHistory`, so only `MarkHistoryTest` checks that part |
| The sequencer's `Checker` | Three more checks are off under `allowsLoss`, which only `RecoveryTest` sets, after it has destroyed two sites. That test compares the states at its end |
| `AnyOrderTest` | Its least share of compared accounts is waived only for a run of one seed. The build runs 300 |
| [The week's model](a-week-in-any-order.md) | **Narrowed.** No dividend is within 2% of any earlier one, of any stock, and an account of cash alone gets a position of 0. Both step round known issues. Each shape in `KnownFailure` has a week that must fail |
| [The venue's model](any-venue.md) | **Narrowed** by a wait of 2 s and an allowance of 1% of accounts, which excuse false flags and no wrong figure. What it leaves out are known issues |

## The last fixes, by the second checker

It read each changed or deleted line. Unless a row says so, it ran nothing.

| Test | Verdict |
|---|---|
| `SilenceTest` | **It asserts less, by a new rule.** Its deaf venue now answers a ResendRequest. One that answers nothing was quiet when idle, and now flags every account. FIX requires the answer, and the flag is asserted |
| `Author`, in the week's model | **Narrowed.** In the manual's order, cash after a dividend states its `purpose`, so a false flag on cash that does not is no longer a failure. That is an open bug. Shuffled weeks still leave it out. A merger's terms are as the manual asks |
| `AnyOrderTest` | Stricter. `KnownFailure` is gone, and no shape is excused |
| `ActionOrderTest`, `MayBeStatedTest` | Three cases that asserted silence now assert a flag. Each keeps a neighbour that must stay quiet, but for the merger at equal marks |
| `MayBeStatedTest`'s case of a bust's charges | Replaced by the stricter `BustedChargesTest`, which asserts the equity, the flag and the breaks of four statements |
| `BookerTest` | Stricter: three restarts must end with no flag. Each case has its own source |
| `AnyVenueTest`, `VenueRun` | The two old kinds of venue are as they were. **A third was narrowed after seeds 6788 and 7831 failed**: it no longer loses its store before a new numbering's first reports have come. That [bug](bugs/store-lost-as-new-numbering-is-resent.md) has since been fixed, and the narrowing undone |
| `ForkFilesIT` | It now requires a wait and an attestation where old copies used to serve unasked. Every old assertion stands |
| `ScopeTest` | A token with no source can no longer be issued. That refusal is asserted, and so is that of closing another's source |
| `SteppedClocksTest` | Only additions. It was changed for a fix that was undone |
| `DayIT`, `DropCopyIT`, `DarkDropCopyIT`, `DropCopyTest` | Their tokens name `*`, which allows what none did |
| `BrokerExportsTest`, `UnclearFilesTest`, `UnclearTermsTest`, `OriginalsTest`, `RareWeeksTest`, `RefusalsTest`, `ReportReaderTest`, `PlainFillsTest`, the clusters of tests | New arguments, or more cases |
| The script of two reshards | Rightly changed: the manual requires the attestation that it left out |
| The script of busts across splits | After the fix it could not run, as it knew no 422. With that allowed, no read of 81 failed, and the busts were refused by name |

## The fixes after those, by a third checker

One more model that wrote none of the code read each changed or deleted line of the tests, their rigs and the build from 48adecb2 on. It put four changes back, to see what they hid.

| Test | Verdict |
|---|---|
| `GapTest.aMessageThatIsTooLongAtEachResendIsGivenUpAndTold` | **Looser, and it hid a bug.** It had been made to wait for the node's probe. Without the wait it failed 2 runs of 6: a message that is too long was not counted if it came just behind the node's Logon. With a trial fix it passed 6 of 6. [It is fixed](bugs/too-long-message-behind-a-logon.md), and the wait is gone |
| `ConsoleMarksTest.sixWindowsAtOneNodeCanRead` | **Looser, and restored.** The sixth window's 5 s had become 60. It passes with 5, also at a load average of 170 |
| `UnclearTermsTest.anOptionNeedsAnExpiry` | **Narrowed, and made whole.** Its option was moved off its feed as its mark was taken off. The old case fails, but was wrong: it looked only for `incomplete`, and the answer is `stale`. `oneOnAFeedIsStaleUntilItsFirstTick` now asserts that |
| `Run`, in the week's model | As strict. Its new excuse, that no statement has what was lost, was used in none of the build's plain or wide weeks |
| The rest of the week's model | Stricter. Plain seeds keep their weeks. Wide ones are new, and were [narrowed three times](a-week-in-any-order.md#wide-weeks) after failures. One of those steps round a bug with a fix left to try |
| `AnyVenueTest`, `VenueRun`, `AnySpreadTest` | Stricter. Seeds 6788 and 7831 are back. Only the new venue of spreads may excuse a flag |
| `RollingRestartIT` | Its code and limits are unchanged, and the build still runs it, alone and last: it passed so at a load average of 20. It no longer meets the load of other tests. Beside them, at a load over 100, it had failed with marked answers of up to 835 ms |
| `OldTermsTest`, from `UnclearTermsTest` | **It asserts less, as the product does less.** An old file was refused, and is now applied and flagged. Each old case has a twin. Release 0.4.0 applied it with no flag |
| `AuditTest` | A time that is passed twice was answered, and is now refused, as promised. Both positions are asserted |
| `RestartedNumbersTest`, `ResentAfterUpgradeTest` | A `conflict` is now a `duplicate` with a reason, as promised. Its flag is asserted each time |
| `QuietPricesTest`, `CorrectionsTest` | A quiet price is `incomplete` and not `stale`. A correction that only an image brings is stale until the next tick. Both ends are asserted |
| `OldCopyTest` | A moved folder must now bring its note. The case that was expected to fail passes unchanged |
| `BookerTest`, `GapTest`'s case of a leg | Flags that were false must now be absent, with the same figures. Two sources' trades of near times are now flagged, so the quiet case has another price |
| `RecoveryTest`, `RepeatedOpeningTest`, `MayBeStatedTest` | Stricter |
| `AcrossTheUpgradeTest`, `MarginTermsTest`, `FuturesScanTest`, `OptionCeilingsTest`, the benchmark's loader | Their inputs would now be refused or flagged, so they state a term or confirm a future. The same figures are asserted |
| `ConsoleMarksTest.aPageWhoseReadsGetNoConnectionSaysSo` | It takes six streams for five, as the page's own no longer counts |
| `ArchiveIT`, `NumberingTest`, `ReportReaderTest`, `EveryKindJournal`, `SimulatedNode`, `ModelTrades`, `TwoShards` | New arguments, or more cases |
| Marks of expected failures | Ten are gone, and each case is now an ordinary test. Those that were reworded or moved still name a fault that is open |
| `ConsoleTest`'s `finally`, from before | As strict. It only puts the window's size back after a failure. The widths and the assertion are the same |
| `StagedDoubt`, from before | Stricter: it stages two more doubts, and the old ones are as they were. An undated opening's reason is known by its cause and account alone |

Fourteen scripts were deleted from faults/, and each has an ordinary test that its bug's page names. They were run again on 33506287, without their controls. Twelve passed.

- `stream_gives_older_tag` can't run, as it knows no `gap` event. `StreamTest` asserts the gap, and a list that is no older than the token.
- `long_call_on_slow_nodes` **failed** at a load average of 170, and passed at 17, there with its second call. Its nodes run for a tenth of the time, and a call still fails after 4 s with no progress.

## The last changes of the release, by a fourth checker

A model that wrote none of the code read each changed or deleted line of the tests from 8f1009dd to 3d31873e, and the lines that were added inside older tests. It restored nothing.

| Test | Verdict |
|---|---|
| `UnclearTermsTest.namesShowWhetherAnIndexsOptionsAreOfOneSeries` | **It asserts less, as the product does less.** Two options that are named by numbers were refused, and are now saved, as in 0.4.0. [That refusal was a bug](bugs/chain-named-by-numbers-refused.md). Two refused neighbours were added, but two such series now pass as one |
| `PositionsOnlyTest` | Changed for a new rule: a call that is out of the money now holds a statement back too. The same cash is asserted, and a second run must have no break and no flag |
| `UnclearFilesTest` | Stricter: a case that asserted a misreading now asserts a refusal. Two new cases failed and were given another column, as the product refuses a number under `description` anyway |
| `RecoveryTest.aBackupFromBeforeARecoveryWithNoEraIsSetAside` | As strict. It had staged its recovery [by a bug](bugs/two-nodes-installed-again.md), and now attests. Its assertions are the same |
| `NumberExchangeTest` | As strict. Its courier asks the new question as the node's does, and `DisasterIT` covers the real one |
| `StepAsideTest`'s hung reads | As strict. The replica now times the read itself, so the test lets the time pass: it leads at 9 s, and not at 12 |
| `ShardRoomTest`, `DisasterIT`, `FileDiskTest`, `NumberingTest`, `LedgerShard`, `SimCluster`, `SimNode`, `SimulatedDisk` | New arguments or hooks, whose defaults change nothing |
| Marks of expected failures | Each that is gone left its case unchanged. `aFuturesGainIsNoDividend` is now a seed in `RareWeeksTest`'s list |
| `Author` and `RandomWeeks`, from e0234d1c to 700fa9e5 | The third checker's verdict stands. Plain seeds draw as before, and every narrowing is of the new wide weeks. The one for amended trades is wider than its bug: it compares no quantity, and covers corrections as well as busts |

Nine scripts were deleted from faults/. Eight were run again on 14df531d, without their controls, and passed. `upgrade_forgets_replaced_rates` was not run.

**Twelve of the testers' scripts** could not run on this release, as a token must now name its scope and the links' protocol is version 7. Their copies change only that, and no limit or assertion. All twelve passed on 14df531d.
Two give each token its own source or feed, which is what they test. The others name `*`, which allows what none did. Four could have passed on a mere refusal, so their replies were read:

| Script | What the node did |
|---|---|
| Trade dates in the future | It saved all four, so the later bust is a true test |
| A sparse dictionary | It answered the same frames with a small reference, and closed the connection for its memory with a large one |
| A password in the log | It read the Logon, and logged its wrong length without the secret |
| Late fills across 1,000 splits | It refused them by name, as the manual says beyond 32 splits. The script allows that, but **no longer times the booking of such fills** |

**The checker of recorded histories** was adapted again from 0.4.0's, with eleven changes. It was read, and not run. The three later changes [below](#the-testers-checker) are not among them. Five accept more, and none excuses a figure:

| It now accepts | The manual | The promises of 0.4.0 |
|---|---|---|
| A gap on an account that never traded at that source | Says so | **Against** "only the accounts concerned are flagged". It is a known issue |
| A session's gap if either old cause is due, at any node | Says so | They name no node |
| Two answers of one epoch that differ in their gaps. This followed a failing run | An input can end a gap within an epoch | Kept: the promise is of prices. Answers at one tag must still be equal |
| `reset-COMPID` that ends by itself while two nodes' connections outlast it. This followed a failing run too | Said so before that run | They have it stay until it is dismissed, though of a session that has moved. Nothing was lost, so **it excuses a false flag**, of 2.6 s in one run |
| A node's error that it starts again, for a file of the fill index that the run itself spoiled | Says so | Kept. That fault is new |

Its futures were also given a `max_move` after their settlements were refused, as the manual now says they are. So it no longer has futures with the default.
One adapted run of six still fails, for a false loss that is a known issue.

| Argument that there is no fix | Verdict |
|---|---|
| [Index options whose names hide their series](bugs/two-roots-settle-alike.md) | Holds. The other world is an ordinary vertical spread, and a confirmation would be due with each new strike |
| [A returning shard takes a revoked token](bugs/returning-shard-takes-revoked-token.md) | Holds for refusing the token. It does not weigh a flag afterwards, which an ordinary day would never raise |
| [Two nodes that are installed again, in a forked shard or with a restart](bugs/two-nodes-installed-again.md) | **Falls short.** Both attempts were real, but used only what the shard's own nodes know. The parent's journal could tell a late node from a lost one |

## Bugs that were judged to be none

| Case | The promise | Verdict |
|---|---|---|
| [A node that is catching up refuses a scraper](bugs/catching-up-refuses-a-scraper.md) | "A node that is catching up refuses issued tokens with 503" | Stands |
| [A fill between two exports](bugs/no-sign-in-the-back-office.md) | Each answer is right for its own tag, and nothing is promised of two. Over HTTP there is no way to give both one cut-off | Stands |
| [A firm-wide input that is not acknowledged](bugs/what-a-site-has-not-heard.md) | Only a saved input must show, and each answer equals its own journal's prefix | Stands |
| [An action in a file that `load` refuses](bugs/action-before-its-name.md) | "A file with any bad row loads nothing", and "the cluster can't doubt what it has no sign of" | Stands |
| [A second upgrade waits](bugs/second-upgrade-waits.md) | An upgrade has "no way back". Two disks that are put back are outside "at most one of a shard's three disks" | Stands, if the upgrade's steps name the notes |

## Bugs that were judged to have no fix

The argument holds where one of its two worlds is an ordinary day, and no default can tell them apart:

- [The back office's six, its three coincidences, and a deposit of a dividend's amount](bugs/no-sign-in-the-back-office.md), [a load in several calls](bugs/what-the-edge-cannot-know.md), and [old rows with no sign of age](old-terms.md).
- [A request that is held up on a used connection](bugs/held-request-undoes-a-change.md), [a number's comma in a row of the right width](bugs/unquoted-separator-shifts-cells.md), and [numbers that start again within five minutes](bugs/numbers-restart-within-an-hour.md).
- [The drop copy's](bugs/what-a-drop-copy-cannot-show.md), and [equal fills whose legs come in different orders](bugs/equal-fills-pass-for-one.md). A session's hours, or its list of accounts, would narrow two, but those are new settings.
- [A small misprint](bugs/small-misprint-trusted.md), [a quiet bond](bugs/dropped-symbol-stays-fresh.md), [index options whose names hide their series](bugs/two-roots-settle-alike.md), [a skipped tick](bugs/what-a-site-has-not-heard.md), and [what version 4 did not keep](bugs/what-version-4-did-not-keep.md).
- [Two images of whole machines](bugs/old-copy-on-a-new-machine.md), [a late child whose peers are down](bugs/late-child-takes-second-fork.md) and [the waits with two sites](bugs/waits-with-two-sites-running.md). The wait after both restart is shown only by argument, and only with an attestation.
- [An answer's way back, a stale-ok read with no token, and a read that overtakes an event](bugs/what-a-node-cannot-know-of-its-caller.md).
- [A revoked `admin.token` at a lone node, a token in a link, and a spent reserve](bugs/open-faults-of-credentials-and-room.md).
- [Three clocks that go back](bugs/three-clocks-stepped-back.md), where a real attempt failed.

These have **a fix left to try**. Those down to the price by hand can lose an input or give a wrong answer with no flag. Their authors, and not the checker, wrote the rows of those that have been narrowed since.

| Bug | The fix | Why the argument falls short |
|---|---|---|
| [Two nodes of a forked shard that are installed again](bugs/two-nodes-installed-again.md) | A record that outlasts the parent's recovery | The parent now records that its child has begun, but not if it forked at version 4 or in a recovery |
| [A replaced machine that wakes up](bugs/replaced-machine-wakes-up.md) | Journal each verified boot, which gives boots an order | A smaller fix narrowed it. That one was not tried |
| [Two recoveries in one second](bugs/two-recoveries-in-one-second.md), once in 2,048 | A long random id for each recovery, kept beside the term | A random first term was tried, and failed. A fix may change a format |
| [A file under the ExecID of a summary with no leg prices](bugs/file-doubles-unpriced-spread.md) | A name that only a file's row meets | A first fix lost fills, and was undone after this check. Its tests are now expected to fail |
| [A venue that logged out under 0.4.0 and lost its store](bugs/upgrade-hides-lost-store.md) | Tell the shards whether the first resent report was a repeat | One attempt flagged a sound venue |
| [A report that was booked by hand under 0.4.0](bugs/upgrade-books-dismissed-report.md), in the cases that are left | None has been worked out | It is now flagged, but in a shard that had no execution |
| [A number that is used again after a fork in a recovery](bugs/shard-lacks-others-numbers.md) | Let a child tell the numbers that it saved itself from those that it was forked with | It is no ordinary day, and the options were only weighed |
| Legs that are timed over a second from their summary, [in a file](bugs/file-doubles-unpriced-spread.md) or [under another date](bugs/second-name-under-other-date.md) | Keep an alias's own time, and flag a row under the ExecID of a summary that named no leg | The ExecID is a sign, and no fix was tried |
| [A doubted correction whose tick was dated late, after a second restart](bugs/two-precisions-pass-for-a-doubt.md) | Store the doubt as a bit. That also ends its false flag | The doubt is now journaled within a moment of the start. The bit was only weighed |
| [An old row that takes a member out of its class](bugs/old-offset-flags-no-member.md) | Doubt the class that it left too | It was not tried |
| [A price by hand](hand-prices.md) | Mark it stale | The promise is "at most 250 ms old, or is refused, or is marked stale". A note is none of those. The cost is a flag all day |
| [A failed archive that fills every disk](bugs/failed-archive-fills-every-disk.md) | Refuse prices too | Its page says that it was not tried |
| [A site that has just been cut off](bugs/what-a-node-cannot-know-of-its-caller.md) | Check each read with the leader | Its reason is speed, and a fix may cost that. The answer's prices are as fresh as it says |
| [A returning shard takes a revoked token](bugs/returning-shard-takes-revoked-token.md) | Note which tokens it took while a shard was silent, and flag if one turns out to have been revoked | The two worlds differ once that shard is back |
| [A full node that restarts while a site is dark](bugs/full-node-restarts-with-a-site-dark.md) | Let a stopping node write entries without applying them | Its page says that it was not tried |
| [Ten reasons](bugs/ten-reasons-leave-out-the-largest.md), [a second copy's new numbering](bugs/second-copy-told-as-loss.md) | Rank by a size that is kept; hold the judgement for some seconds | Both pages name the fix. Ranking at each valuation was tried, and was too slow |
| [A file of reports that is beyond all history](bugs/all-lack-a-file-of-reports.md) | Let an operator give it up, and refuse that date's executions | Its page names refusing them, and an old date is refused already |
| [Crafted identities](bugs/open-faults-of-credentials-and-room.md), and [one sender's books](bugs/one-sender-fills-names-or-suspense.md) | A replicated secret for the hash, and a quota | Both pages name the fix, and give its cost |
| [Two Logons that know nothing of each other](bugs/two-logons-unknown-to-each-other.md) | Ask the shards again after catching up | Its page names the fix |
| The false flags of `SoundAccountsTest`, of [a connection that one shard missed](bugs/reconnection-forgets-lost-store.md), of [an unpriced summary's bust](bugs/bust-of-unpriced-summary-flags.md) and of [a busted fill that is sent again](bugs/claim-outlives-busted-report.md) | None has been worked out | They have no argument, or fixes were only weighed |

## Tests that were written after their fix

Each of these was later run with its fix taken out of the product, and failed.

| Taken out | Failed |
|---|---|
| The high-water mark, and the look for an unmarked backup | `OldCopyTest`, 5 cases |
| A founder's standing, and the parent's record of its children | `FoundingTest`, 3 cases; `ForkTest`; `ForkFilesIT.aNewShardBeginsWhileASiteIsDark` |
| The tables of earlier reshards | `SlotTableTest`; `ForkFilesIT.itForksAgainAShardOfTheFirstReshardThatIsLostToo`, in the same build as the row above |
| A stopping node's wait | `BeforeThePairTest`, 4 cases |
| The date of a price by hand | `ManualPricesTest`; `HandPriceTest`, by its time limit |
| The reason `shard_full` | `FullHeapIT` |

## The testers' checker

The checker of recorded histories had 13 changes for this release. Eleven leave it as strict or stricter, by a reading of each; its author's run of 31 spoiled records notices all.
Two accept more, and both follow from one gap for each session that flags every account:

- A session's gap passes if either of its two old causes is due, and the node is no longer named.
- Another source's gap on an account is no longer a fault. So it can't check "only the accounts concerned are flagged" for gaps.

Three later changes were read in its code:

- A copy of a saved input of a closed source must flag nobody within 260,000 positions, which is stricter. An older copy may flag, so **the checker excuses a false flag** there.
- A split goes before a dividend of the same instant. That is one fixed order, as before, but no promise states it.
- A conflicting repeat whose copy comes after its source's close may also show as a rejected report. That excuses one more reason, for that number only, and no figure.

## Faults that were judged to be none

In [the clients' stated limits](stated-limits-of-clients.md), each quotation is from the manual of 0.4.0, though one said "input" for "batch". A stale-ok read with a token does keep its order.
Four rows stand: pages, later inputs, a duplicate of itself, and an unknown outcome. Three keep the manual's words but not the goals that the manual was written to meet, so they are open limits:

| Limit | The goal |
|---|---|
| An answer is older on arrival over HTTP than it says | A read is never silently stale. No node can know the way back |
| The stream, or a stale-ok read with no token, gives an older tag | A client never sees an older tag for an account |
| A cut-off site's read with a token is fresh for up to 250 ms | Any read that it still serves is marked stale. Only a check with the leader for each read could keep that |

The verdict on [groups and stated rates](bugs/class-in-two-groups.md) stands: the manual of 0.4.0 had both sentences. A class that names two groups is still settled with no flag.

## Promises that the manual now states more weakly

| Subject | 0.4.0 | Now |
|---|---|---|
| Who is flagged | A gap flags "every account that has trades from that source" | "Every account". The promises still say "only the accounts concerned are flagged", which holds only if a missing report concerns all |
| A failed archive | A node "stops if a write to it fails" | It "logs that and goes on", and its history stays "until that is full". So history can be dropped with no copy, as it could when an archive hung |
| A full heap | Inputs are refused when "any node that is up has reached" its reserve | When "fewer than two nodes that are up have room". The shard serves more, but a node may now step aside |
| A shard's objection | Shard 1 "refuses the whole call" | Only "a call that is one batch, of up to 256 firm-wide inputs"; "in any other, only that row" |
| A batch past a limit on names | Its fills "are refused together" | Where it "is not all of one call, only the rows at fault are refused" |
| Settling by the Java client | "In runs of 32 or more, within 5 s" | No time is given. Shards now tell each other their numbers, which does more |
| A cut-off node's tokens | It "allows them only to read" | "After 20 s it shows them only `/metrics`". Safer, but its stale reads end |
| A stale-ok read | "Answered anyway" | The same, but with a token that marks that shard it "fails with 503" if the leader is out of reach |
| Old certificates | "Renewal does not revoke an old certificate" | A peer's is taken "only until that peer has shown its new one". Safer |
| A copy that is dated anew | A `duplicate` "at any later time" | A `duplicate` again. But over five minutes later it flags its account, and `load` exits with 1 |
| A resumed stream | It "misses and repeats nothing", unless the site no longer knows the changes | With a later `after` token it may send `gap` and a new list |
| Updates | "A node looks ten times a second" | "Or less often", down to once in 5 s |
| A call's time | Inputs are given up "after 4 s", and a Java call is tried for its timeout | Both count from the last progress, so a long call has no bound |
| A node's own folder | After a power cut it serves "once all three nodes can talk" | Only if it still has its `high-water` file. Two that lack theirs need a recovery |
| A child's past | It answers questions about the time before its fork | Not where a recovery of the parent has lost that time. Safer |
| A late child | A node that returns with an empty disk "catches up by itself" | After a recovery of the parent, "start such a node only while a peer serves" |
| A corrected price | One good copy of a feed keeps all three sites fresh | Not after a correction that only an image brings, until the next tick. Safer |
| A new numbering at another node | `reset-COMPID` "stays until an operator dismisses it" | It "ends by itself if the first connection turns out to have gone on". So two sound copies that log on together can flag every account for seconds |
| A revoked token | "From then on the token's calls fail" | A shard that missed the revocation "may take the token's calls" while all that have it are down. Release 0.4.0 did so too, and did not say it |
| A replaced machine | Its steps said nothing of the old one | It must be off and stay off: "two processes under one node's name can lose saved fills" |
| A venue at the upgrade | It may log on at any node | The first time, "have the venue return to the same node". Another can flag `reset-COMPID` or `booked_twice` with nothing wrong |
| Long calls | No limit was stated | At a node, calls of over 8,192 rows "wait for each other, so one can get 503 behind a very long one" |
| Sound accounts | "Only the accounts concerned are flagged" | The same words. But `quiet_price`, `no_expiry`, `opened_premium`, `old_terms` and a wider `booked_twice` also fall on accounts that are right, and so does the first cut of a rate after the upgrade |

Two more were suspected. Ticks of equal time have another rule, and no weaker: it was "the higher price", and is now the last of one feed's, or the higher between feeds.
The order of one thread's inputs has the same words as before.

## Tests that the reviewers of version 6 changed

A model that wrote none of these changes checked the tests below, from 4ff66edd to 83a74bb6. It ran only `FoundingTest`, and changed no code, and the remedies for `StepAsideTest`, `FlowControlTest`, `FoundingTest` and `NarrowLinkTest` were then applied as it gave them, and pass. Those for `EveryInputTest` and `GapTest` are not applied.
Counts of seeds are the authors' own. It did not check the other tests that changed in that range, among them `AnyOrderTest` and `AnyVenueTest`. `MonthIT` had not changed.

| Test | Verdict | Smallest remedy |
|---|---|---|
| `StepAsideTest.aFollowerThatAppliesNothing…` | The old test was wrong, since a snapshot download is no part of the log. The log's limit is the same, but nothing here bounds the downloads now | Assert that at most one `-received.tmp` file exists |
| `FlowControlTest.aNodeThatReturns…` | The old test was wrong: one lost packet adds 35 ms to a wait of up to 44 ms, which exceeds 70 ms by itself. The new one is stricter without loss, but **no longer covers a catch-up with loss**, for latency or for stale answers | Also run it with `USUAL_LOSS` and a limit of 85 ms, which is 50 ms and one round trip |
| `FoundingTest.twoDisks…` | Stricter, as it has the copied disks again. But **the added second is not needed**, and avoids the moment just after the first election. Without it, all six cases passed on the same seed | Delete `cluster.runMs(1000)` |
| `FlowControlTest.resentHistory…` and `aSiteThatIsCutOff…` | Rightly changed, with the same assertions. From version 6 a copy with a new time is no plain repeat. Copies now keep their times, so the longer wait is what makes them a backlog | None |
| `EveryInputTest`, through `Clerk` | Rightly changed: an override with no `good_until` keeps its holders stale by design. But every override now lasts for ever, so **none is undated or expires in this test** | Give some overrides a near `good_until` or none, and replace them with lasting ones before the final check |
| `GapTest.anUnmarkedLeg…` | It pinned the matching of legs by their figures, which is gone, and it still checks each booking. The product does less: a leg that never comes is not flagged, as [the manual](../docs/fix-reports.md) says. All the class's sessions now declare `both`, though only this case needs it | Declare `both` in this case alone |
| `StatementApiTest.aLaterAmendmentCountsOnce` | Rightly changed for the documented flag on an undated amendment. All ten rows keep their breaks, equity and held-back counts, and eight dated rows must be unflagged | None |
| `NarrowLinkTest` | **Its workload changed.** The 40 seeds must pass with no loss, and are expected to fail with 1%. The usual 0.1% is now run only by `FlowControlTest`, though 2 of 240 seeds still failed with it | Also run the 40 seeds with `USUAL_LOSS`, as an expected failure if any fails |
