# Recorded histories of version 7

[The final record](#the-final-record) is the latest. The runs before it follow in order.

A tester (a model) ran commit `b775914d` as real processes under faults, on five cores of a busy machine. Every run is here, in order, and no seed was run twice.
R1 is a copy of [the recorder](../faults/record/README.md), with power cuts that drop unsynced writes. R2 uses the Python client, SPAN files, scoped tokens and venues that lose fills.
R3 has faulty feeds, corporate actions and odd inputs. The flood outruns the leader's log, and checks totals, repeats and conflicts. The recorder now has R1 to R3 as its loads `ledgers`, `margins` and `feeds`. The flood was lost, and the load `flood` was written in its place.

| Seed | Recorder and voters | Faults | Reads | Verdict |
|---|---|---|---|---|
| 720001 | R2, 3 | 5: power cuts at a chosen call and after a kill; hung reads with a site dark | 16,286 | Held |
| 730001 | R3, 3 | 4: a kill, flapping links, a cut, overlapping faults | 8,414 | Held |
| 710001 | R1, 9 | 3: the same two power cuts; lossy links | 8,145 | **Failed** (1) |
| 740001 | Flood, 9 | 3: a lone node is lost; a lagging witness; full witnesses | | Held for 3.6 million fills (2) |
| 720002 | R2, 3 | 6: one clock stepped by 0.4 s to 25 hours; a lossy detour | 23,594 | **Failed** (3) |
| 720003 | R2, 9 | 6: damage to a running node's journal; hung disks and pauses with a site dark | 34,739 | Held |
| 740002 | Flood, 9 | 4: as in 740001 | | Held for 2.7 million fills |
| 710002 | R1, 3 | 9: full disks, a rotten snapshot, a damaged journal, old disks, and cut, one-way and lossy links | 15,138 | Held |
| 720004 | R2, 3, mixed with `2925636e` | 5: power cuts, a lost disk and failed writes, also in a pair | 28,804 | Held |
| 740003 | Flood, 9 | 2: a lone node's reads hang, and it is lost | | No verdict (4) |
| 730002 | R3, 3 | 2: a power cut; a recovery of shard 1 while symbols change | 15,002 | **Failed** (5) |
| 740004 | Flood, 9 | 4: a lone node is lost; three series of stops, pauses, and full and lost disks | | Held for 3.7 million fills |
| 710003 | R1, 9 | 4: full disks, a rotten snapshot, old disks, a lone node | 13,637 | **Failed** (6) |
| 720005 | R2, 9 | 4: a replaced machine wakes; a site's clocks are stepped | 27,216 | Held |

No run lost or doubled a saved fill, apart from what the recovery lost and was sent again. R3 once avoided dated repeats of undated rows whose time is earlier. It sent 6 here, and their checks passed.

## The cause of each failure

1. The checker had the old rules. From version 7 a cash break [flags an unpaid dividend](money-reported-twice.md) of its currency. The tester allowed that flag for ever after any cash break.
   A reviewer narrowed this to a dividend whose first statement had a cash break, until a statement is past its pay date. The record passes that too.
2. The flood's executions lacked a side and were all refused, so only numbered fills were checked.
3. The checker was too strict. Tokens expired early or late at a node with a stepped clock, as [the manual](../docs/operations.md#expiry) says.
4. The harness waited with no limit for a node to stop on SIGTERM while its reads hung. `StageThread.close` waits for the read, and had done so for over six minutes. The other two nodes had made their files again from the witnesses.
5. One cause was the product's: 53 answers in shard 2 lacked actions that the recovered shard 1 had refused, 25 in all, most of them under symbols that it had lost. See the last bug below.
   The checker wrongly judged 17 answers that lacked an action which had not come yet, or had been lost. A 404 for a new account under `stale=ok` was put down to the checker too, but [that check was right](#checks-that-had-been-loosened).
6. Not traced. A statement got no reply for about 50 s, so the run ended before its final exports. One node refused further statements for at least 30 s, as it was working on four, and the other two for about 10 s.
   The cores were only 6% idle, so it may have been starvation, but a stuck replay is not ruled out. No other check failed.
   A second look favours a stuck replay: in the last 73 s that node answered no stress or question about the past, while it gave exports within a second and its peers answered both. A wait that ends a run now dumps the nodes' stacks.
   [One cause that fits](bugs/damaged-snapshot-slows-every-question.md) has since been fixed.

## Later runs

A second tester (a model) ran the project's recorder on commit `1528db0c`, with the fix for [a node that a recovery has given up](bugs/given-up-node-elects-a-lagging-one.md).
It had six cores, which also ran unit tests, and were 2% to 6% idle. Every run had three voters for each shard.

| Seed | Load and shards | Faults | Reads | Verdict |
|---|---|---|---|---|
| 810001 | `feeds`, 2 | A lost disk; a recovery of shard 2, which lost 43 inputs | 11,531 | **Failed** (7) |
| 810002 | `ledgers`, 2 | An upgrade from `2925636e` | | No verdict: stopped by hand after three steps, as each took 40 s |
| 810003 | `margins`, 1 to 2 | A kill; a reshard with overlapping faults | 12,076 | **Failed** (8) |
| 810004 | `ledgers`, 1 | An upgrade from `2925636e`, with one node back and forth | 9,604 | Held |
| 810005 | `feeds`, 1 to 2 | A lost disk; a reshard with overlapping faults | 7,524 | **Failed** (9) |
| 810006 | `margins`, 1 | A power cut of two sites; a failed sync | 8,561 | **Failed** (10) |

7. One cause was the product's: [`recompute` had a flag that the live answers lacked](bugs/replay-finds-holders-of-a-settled-option.md), in 3 of 712 accounts.
   The other was a story's, whose options all had the same terms and so rightly flagged each other.
8. The checker was too strict. A Python subscriber's event carried the answer of a read that had overtaken it, as [the manual](../docs/python-client.md#the-stream) says. The subscribers that are compared now make no reads.
9. Not traced. The new shard's node at site c had caught up, but its answers were not fresh within 90 s, so the run ended before its final exports. That site's links kept timing out, which suggests starvation. No other check failed.
10. [The product's](bugs/hand-price-outlives-its-good-until.md). One of 43 fresh answers with a price by hand was asked for 172 ms after its `good_until`, where the checker allows 20 ms. The answer's own time was 26 ms before that.

## Runs of `10be2c9c`

A third tester (a model) had six cores, which were 7% to 26% idle. Every upgrade is from `2925636e`. Seeds 910002 to 910005 never started, as a port was taken.

| Seed | Load, shards and voters | Faults | Reads | Verdict |
|---|---|---|---|---|
| 910001 | `feeds`, 2, 3 | Overlapping faults; a recovery of shard 1, which lost 35 inputs | 12,465 | **Failed** (11) |
| 910006 | `flood`, 1, 9 | 7: a lone node, lost disks, power cuts at a chosen call | 658 | Held for 1.4 million fills |
| 910008 | `margins`, 1, 3 | An upgrade | 18,807 | **Failed** (12) |
| 910009 | `feeds`, 2, 3 | Pauses; a recovery of shard 1, which lost 37 inputs | 10,148 | Held |
| 910013 | `margins`, 1, 3 | An upgrade | 21,843 | **Failed** (12) |
| 910010 | `ledgers`, 1, 9, with TLS | A cut; four voters killed; a node lost with a site dark | 9,181 | Held |
| 910007 | `flood`, 1 to 2, 9 | A lost disk, a kill and a pause; a reshard with overlapping faults | 228 | Held for 410,000 fills |
| 910014 | `ledgers`, 1, 3 | An upgrade | 23,904 | Held |
| 910015 | `feeds`, 2, 3 | An upgrade | 19,677 | **Failed** (13) |
| 910011 | `ledgers`, 1, 3 | 6: a rotten snapshot, a damaged journal, old and full disks, a power cut, a cut | 17,457 | **Failed** (14) |
| 910012 | `margins`, 1, 3, with TLS | 8: clocks stepped by up to an hour, a cut, damage to a running node's journal | 25,097 | Held |
| 910016 | `feeds`, 1, 9 | A kill; a recovery, which lost 46 inputs | 9,108 | **Failed** (11) |
| 910017 | `flood`, 1, 9, with TLS | An upgrade | 227 | Held for 400,000 fills |
| 910018 | `feeds`, 1 to 2, 3 | | | No verdict: the recorder tried to pause a node of a shard that did not exist yet |
| 910019 | `feeds`, 1 to 2, 3 | A lost disk; a reshard with overlapping faults | 6,578 | Held |
| 910020 | `feeds`, 1, 3, with TLS | Two kills; a recovery, which lost 44 inputs | 10,242 | **Failed** (15) |

11. The recorder's clients never resent what the recovered shard had refused for a name that it had lost: actions and an override in 910001, and a statement in 910016. They now do.
12. The product's: **the replicas' states differed** once version 7 began, and a sound node rebuilt. In 910008 the shard also answered nothing for 10 s. No figure was wrong.
    When a FIX venue had lost messages, `Coverage.settle` set a time under version 6, whose snapshots leave it out. So its value depended on when each node had last started.
13. The checker held version 6 to the rules of version 7. Eight repeats with an earlier time had no flag, all before the last node was upgraded. One answer on a dropped symbol was fresh, while its shard still had only old nodes.
14. Partly traced. A second FIX copy lost its node before it had first caught up, and flagged every account for 16 s in which the main copy was up to date.
    The two had logged on within a second, so the shard probably could not prove that the main one began first. With 3 s between the Logons, two trials raised no flag.
15. The recorder's. The story `dismissed` dismissed every doubt of its account. The recovery had lost that account, so the story dismissed its own waiting fill.

### Checks that had been loosened

The same tester compared the recorder with the three that it was merged from, function by function.

| What was weaker | Judgement |
|---|---|
| A saved account could be unknown under `stale=ok` | Restored, as [a node that is out of touch answers 503](../docs/http.md#answers-and-read-tokens). It hid a bug: a node that resumed from a pause answered 404 for 6 of 11 new accounts |
| The stream of a Python client that also reads was not checked for order or gaps | It may now never go back, and may lack only the events that a read overtook |
| No token expired in a run with a stepped clock | They expire again. Only a node whose clock is stepped is excused |
| Any account could say `span_overdue` in an upgrade | Only one that may hold the file's contracts can |
| After a recovery, any tag before an action's could lack that action | That is right, as an answer reflects its tag. A read with no token must now be past every acknowledged action |
| A reshard's overlapping faults lasted 8 s | They last 10 s again |
| A cash break may flag an unpaid dividend | Kept, as the manual has that rule. The flag is never required, and its currency is not checked |
| Each settled option has its own underlying | Kept, as options with the same terms rightly flag each other. But no run can now meet the bug of cause 7 |

## Runs after the next fixes

A fourth tester (a model) had six cores, which also ran builds and unit tests. Seeds 920001, 920002 and 920012 never started, through that tester's mistakes in setting them up.

| Seed | Commit | Load, shards and voters | Faults | Reads | Verdict |
|---|---|---|---|---|---|
| 920003 | `8843dbd0` | `margins`, 1, 3 | An upgrade | 19,694 | **Failed** (16) |
| 920004 | `8843dbd0` | `feeds`, 2, 3 | An upgrade | 17,194 | **Failed** (13), for nine repeats |
| 920005 | `8843dbd0` | `ledgers`, 1, 3 | An upgrade | 14,928 | Held |
| 920006 | `035d145e` | `margins`, 1, 3 | An upgrade | 15,930 | Held |
| 920007 | `035d145e` | `feeds`, 1, 3, with TLS | A cut; a recovery, which lost 52 inputs | 10,707 | Held |
| 920008 | `035d145e` | `ledgers`, 1, 3 | An upgrade | 19,167 | **Failed** (17) |
| 920009 | `035d145e` | `feeds`, 1, 3 | An upgrade | 17,950 | Held |
| 920010 | `035d145e` | `flood`, 1, 9, with TLS | An upgrade | 213 | Held |
| 920011 | `035d145e` | `feeds`, 1 to 2, 3 | A pause and two lost disks; a reshard with overlapping faults | 8,148 | Held |
| 920013 | `c602ed1e` | `ledgers`, 1, 3 | 5: lost and full disks, damaged files, failed syncs and then a power cut | 9,251 | Held |
| 920014 | `c602ed1e` | `ledgers`, 1, 3 | An upgrade | 16,018 | **Failed** (18) |
| 920015 | `c602ed1e` | `feeds`, 2, 3 | A kill; a recovery of shard 2, which lost 49 inputs | 11,141 | **Failed** (19) |

16. Cause 12, whose fix this commit lacked. All three nodes started again within two seconds. A replay through snapshots differed from a straight one only in that time, and with the fix it did not differ.
17. The recorder's. A session with no hours now flags every new sequence, and the daily venue stated none. It now states hours that leave its resets out, as the upgrade steps say. The check is unchanged.
18. Not traced. A client that books statements had not finished 40 s after the load stopped, so the run ended before its final exports. No other check failed.
    The cores were 6% idle, and two nodes were replaying for `why` and `activity`. It resembles cause 6.
19. The product's, and [open](bugs/relay-undoes-an-images-correction.md). One of 5,925 fresh answers, at a2 while a1 was restarting, lacked a tick's correction with the same time.
    The correction was due 234 ms before the read, and the answer stated an age of 227 ms. The feed had no injected fault, and the cores were 9% idle.

The earlier runs' open causes were settled too.

- **Cause 13.** A repeat with an earlier time may now pass quietly only if its original was undated, and no node of its shard showed version 7 just before.
  The fresh answer came 57 ms after all three copies of its feed had returned, which fits [a bug of the old release](bugs/watermark-overtakes-its-omissions.md). That was excused for half a second after a dead copy returned, while the shard had an old node. [It no longer is](#checks-that-were-tightened).
- **Cause 14 is a false flag, and is open.** A shard dates the Logon of the copy that stands in as late as it can have been, here at 23.79 s, and that of the failed copy as early, here by 23.67 s.
  The nodes logged them at 23.58 s and 23.90 s. Any allowance could hide a fill that only the failed copy had, so none was made.
- **Cause 15.** The story dismisses only its conflict.
- **Cause 11.** Its mend let any shard refuse an action for an undefined name during a recovery. Only a recovered shard 1 may now do so. The third tester's other changes loosened no check.

No second case of cause 12 was found. The journals of four upgrades were replayed straight on, and again through a snapshot every 100 entries, and none of 716 comparisons differed.
The fields and sections that version 7 adds to the ledger's snapshots were also read for a change under version 6. They are those of FIX sessions, dividends, former names, doubts, recoveries, lost names and missed sessions.

## Runs of `08e08192`

A fifth tester (a model) had five cores of a machine whose load average was 50 to 125. No seed was run twice, and 930001 never started, as a port was taken.
"Own" is that tester's own recorder, whose copies of a feed leave out different instruments, and whose instruments change feeds. It is not in this repository.

| Seed | Load | Faults | Verdict |
|---|---|---|---|
| 930002 | `feeds`, three shards | 3: flapping links, a pause, a lost disk | **Failed** (20) |
| 930003 | `feeds`, two shards | An upgrade from `2925636e` | **Failed** (21) |
| 930004, 930006 | Own | Pauses and faults of links, and kills in the second | Held |
| 930005 | Own, one shard to three | A reshard whose hosts got the file at different times, with a kill and a cut | Held |
| 930007 | Own | An upgrade, with pauses | **Failed** (21) |
| 930008 | Dead feeds, and whose answers they make stale | | **Failed** for one needlessly stale answer in 99 rounds, probably through a stall |
| 930009 | Own, three shards | A hung disk, a pause and a dark site, of 24 s each | Held |
| 930010 | `flood`, nine voters | 10, with lone nodes, lost disks and power cuts | Held for 328,029 rows |
| 930011 | Own, nine voters | An upgrade, and then faults of nodes, disks and links | Held |
| 930012 | Own | A new leader, and a follower of version 6 | Held |
| 930013 | Own | A leader of version 6, and new followers | **Failed** (21) |
| 930014 | Own | An upgrade of every node | Held |
| 930015 | `margins` | 4: a replaced machine wakes, twice; stepped clocks; a hung disk with a site dark | Held |
| 930016 | `ledgers` | Old, rotten and failing disks | Held |
| 930017 | `feeds` | 18: kills, pauses and faults of links | **Failed** (22) |
| 930018 | Own, nine voters, one shard to two | A reshard as in 930005 | **Failed** (23) |
| 930019 | Own, two shards | Pauses, and copies that lag | Held |

No run lost or doubled a saved input, gave two values for a tag, or took a token's holder back.

20. A node with a lost disk was not ready in 90 s, with the cores 2% idle, so the run ended before its final exports. That fits [a warm-up that began again at every stall](bugs/stalls-keep-a-node-from-being-ready.md), which has since been fixed. No other check failed, but only 52 of 5,409 answers had their ages checked.
21. The old release's, and [open](bugs/upgraded-node-believes-an-old-leader.md). While a node of version 6 leads, answers pass as fresh that lack a tick, at upgraded nodes too. In 930013 that was 58 of 7,629 fresh answers, and in 930007 it was 103, of which the worst was 3.6 s behind.
    None of 17,448 did under a new leader. In 930003, 15 fresh answers lacked a tick or a correction, and two on a dropped symbol were fresh, all at nodes of version 6.
22. The product's, and [fixed](bugs/late-rename-passes-an-old-price.md). One of 19,165 fresh answers had the old symbol's last price, just after a late change of symbol. A script showed it in 23 of 24 reads with no fault.
23. The product's, by [a cause that a test has since shown](bugs/lagging-peer-covers-a-new-mention.md). One export had two instruments at old prices, which lacked ticks from over a second later. Both answers were stale, but stated an age of 317 ms. Run 930019 was aimed at it, and did not repeat it.

### Checks that were tightened

That tester also judged the recorder against the promises, and a reviewer (a model) then changed three checks.

- **A dropped symbol has no excuse in an upgrade.** The promise makes none. So an upgrade from `2925636e` under `feeds` can fail, for cause 21.
- **A check of ages needs 500 answers.** With fewer it is "not shown", and the recorder exits with 3 unless something broke. CI does not run the recorder, so no build depends on that count.
- **A recovery's dismissal ends the allowance for doubts**, except in a stock with a resent action. A first try had no exception, and failed 237 of 1,345 answers in run 939001. Those flags were true:
  the recovered shard 1 refused lost splits that came again behind a later split, and took lost dividends as late. Only an operator ends such a doubt, and the recorder confirms no stock.

### What the recorder still lacks

- All copies of a feed drop a symbol at the same message, and no instrument changes its feed.
- `feeds` checks the ages only of fresh answers, and not of those that may lack a late action. `flood` checks none, and makes few reads.
- The daily venue trades only outside its declared hours, and discards no fill. No load has a period of hours that begins or ends, or a holiday.
- `span_overdue` is allowed in an upgrade, but never required.
- Between a recovery's loss and its dismissal, any doubt is allowed in every shard.
- An upgrade has no other fault, and a reshard gives every host the file at once.

## Rehearsals of the final record

The reviewer had six cores, which were 2% to 17% idle. Runs 939001 to 939006 are of `6d72bc40`, and the rest of `703b24a1`. Every upgrade is from `2925636e`.

| Seed | Load, shards and voters | Faults | Reads | Verdict |
|---|---|---|---|---|
| 939001 | `feeds`, 2, 3 | Kills, pauses and a cut; a recovery of shard 1, which lost 52 inputs | 15,381 | **Failed** (24) |
| 939002 | `feeds`, 2, 3 | Pauses and cuts; a recovery of shard 2, which lost 47 inputs | 14,602 | **Failed** (24) |
| 939003 | `ledgers`, 1, 3 | An upgrade | 8,261 | Held |
| 939004 | `ledgers`, 1, 9, with TLS | 9: cuts, power cuts, muted feeds, four voters killed, a node lost with a site dark | 7,246 | Held |
| 939005 | `flood`, 1 to 2, 3, with TLS | Kills, cuts, lost disks and power cuts; a reshard with overlapping faults | 94 | Held |
| 939006 | `ledgers`, 2, 3 | A cut; a site killed; a lost disk with a site dark | 8,486 | No verdict (25) |
| 939007 | `ledgers`, 2, 3 | A lost disk with a site dark; pauses; a power cut of two sites | 8,788 | Held |
| 939008 | `margins`, 1 to 2, 3 | A pause, a kill and a lost disk; a reshard with overlapping faults | 11,214 | No verdict (26) |
| 939009 | `feeds`, 1, 3 | An upgrade | 17,495 | Held |
| 939010 | `margins`, 1, 3, with TLS | 7: a stepped clock, cuts, a power cut, a failed write, a kill with a site dark, damage to a running node's journal | 19,169 | Held |
| 939011 | `margins`, 1, 3 | An upgrade | 20,006 | Held |
| 939012 | `margins`, 1 to 2, 3 | As in 939008, with a second lost disk | 13,415 | Held |

24. The checker's [first try](#checks-that-were-tightened) at doubts after a dismissal, for 237 and 42 answers. All were of stocks with a resent action. Both records pass the check as it now is.
25. The recorder's. It probed a cut-off site that had given it no token yet. It now leaves out that one kind of read until it has a token. No check failed.
26. The recorder's. A venue's operator stopped when a dismissal was refused because [its gap had opened since](../docs/doubts.md). It now reads the flags again, and dismisses what is left. No check failed.

## The final record

The reviewer ran commit `5ce05061`, four clusters at a time on seven cores each, which were 14% to 41% idle. The seeds and options were fixed beforehand, and each ran once.
**All twelve held**, and every check of ages had its 500 answers. Each run also ended with a power cut of every voter. Every upgrade is from `2925636e`, with one node back and forth.

| Seed | Load, shards and voters | Faults | Reads | Ages checked |
|---|---|---|---|---|
| 940001 | `ledgers`, 1, 3 | An upgrade | 9,418 | 1,849 |
| 940002 | `feeds`, 2, 3 | A pause, a kill and a cut; a recovery of shard 1, which lost 52 inputs that were sent again | 10,975 | 5,309 |
| 940003 | `margins`, 1 to 2, 3 | A kill, a pause and two lost disks; a reshard with overlapping faults | 13,089 | 2,186 |
| 940004 | `flood` of 332,027 new rows, 1, 9 | 10: lone nodes, four voters killed, a site's disks lost or old, losses with a site dark, a power cut at a chosen call | 141 | None |
| 940005 | `feeds`, 1, 3 | 23: kills, pauses, power cuts of two sites, and cut, one-way, flapping and lossy links | 25,138 | 20,097 |
| 940006 | `ledgers`, 1, 3 | 7: full, old and lost disks, a rotten snapshot, a damaged file, and power cuts after a kill and after a failed write or sync | 11,109 | 2,048 |
| 940007 | `margins`, 1, 3 | An upgrade | 21,281 | 3,497 |
| 940008 | `ledgers`, 1, 9, with TLS | 6: muted feeds, cuts, a power cut of two sites, four voters killed, a node lost with a site dark | 6,538 | 1,385 |
| 940009 | `margins`, 1, 3, with TLS | 9: stepped clocks, a failed write or sync, a cut, kills with a site dark, damage to a running node's journal, power cuts | 29,614 | 4,723 |
| 940010 | `feeds`, 1, 3 | An upgrade | 21,388 | 17,636 |
| 940011 | `ledgers`, 2, 3 | 5: pauses, a power cut of two sites, a cut, a lost disk with a site dark, a site killed | 10,801 | 1,928 |
| 940012 | `flood` of 184,013 new rows, 1 to 2, 3, with TLS | 9 kills, cuts, lost disks and power cuts; a reshard with overlapping faults | 100 | None |

These runs are short, and a run that holds closes no known issue. In particular, 940010 did not meet the open bug of cause 21.

| Promise | What these runs check | What they do not |
|---|---|---|
| Saved | Outcomes, repeats, conflicts and exact final figures, before and after a power cut | Comparing a repeat after 500 million fills. Restored images of two machines, and replaced machines |
| Exact | Independent models of the figures, one value for a tag at every site, and `recompute` | Option strategies, futures classes, currencies and bonds, which are checked only by agreement |
| Ordered | Tokens, reads with none, and the Java and Python clients and their streams | Those clients in a recovery |
| Fresh | The 250 ms, ages as upper bounds, faulty feeds, dropped symbols, and prices by hand | Copies of a feed that differ in their symbols, and an instrument that changes its feed |
| Minority | A cut-off site's inputs and reads, under `ledgers` | That only `admin.token` reads there after 20 s |
| Honest | Exact reasons for the modelled accounts, FIX gaps, and the mark of a recovery | FIX spreads, charges and the edges of declared hours. Mergers and reused tickers. Needless doubts during a recovery |
| Stream | The same events at every site, and resuming | The heartbeat's 50 ms |
| Heals | Ready within 60 s of each fault, pairing, and returning with an old, damaged or empty disk | A site that is away for 90 s under the peak's load, a recovery from a backup, and faults during an upgrade |

They do not check the peak's rates, an account of 300,000 positions, or more than two shards. [The recorder's page](../faults/record/README.md#what-no-check-here-covers) and [the list above](#what-the-recorder-still-lacks) have the rest.

## Bugs of the first runs

Each came at least twice on real processes, and not with its trigger left out. The first four were found by reading the code.

- With nine voters paired, two witnesses stood still while the other site lost its disks. The shard stopped, `status` did not say why, and their node refused `attest`.
- A survivor that had restarted stood still after its partner was stopped with SIGTERM. It then took the third site's sound disk for a lost one.
- The promises said that the wait after a standstill ends when all three can talk. Only `attest` ended it.
- A lone node that had restarted believed only the first witness's clock. One that was 5 s slow kept every answer stale, even once it was corrected.
- A recovered shard 1 refuses a dividend under a symbol that it has lost. Holders in other shards are not flagged until the change of symbol is sent again (`LostSymbolTest`).

In memory, 2,289 random series of crashes, pauses, stops and cuts in a pair, with no disk lost, all healed by themselves once every voter ran.
