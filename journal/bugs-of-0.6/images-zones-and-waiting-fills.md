# Memory images, time zones, locales and fills that wait

## A restored process lost saved fills

This was a known issue, with a test that was expected to fail. [Memory images](../memory-images.md) has the rule, the options and what stays open. These first attempts were wrong:

- A leader stepped down after any pause of a second. A pause of the whole host then cost an election, which `ElectionTest` forbids. It now keeps its term, and appends nothing until it is cleared.
- A peer could excuse a pause by having heard the third member at any time after it began, which included that member's restart after the restore. The peer now reports when it first lost the third.
- Greetings had stamps only when no other message had had one lately. During an election the pre-votes took them all, and the voter never saw an answer.

## Sites differed when their JDKs did

A script moved one zone by an hour in a copy of one node's JDK, and that node flagged an account that the others did not. The ledger turned a FIX session's hours into times by `ZoneId.of`.

| Option | Verdict |
|---|---|
| Ship a time-zone database with the product | A change of rules would need a release and a new version of the rules |
| Journal the next weeks' periods, and renew them | It needs a timer, and fails if no node renews them |
| Journal the zone's offsets from 2020 to 2100 with the session | Chosen. It is 160 changes for New York, once for each change of the configuration |

The offsets name their release of the database, and a node keeps later ones than its own. Otherwise the node that restarted last would win.
Declarations from before version 8 have no offsets, and are still replayed by the JDK's rules, as nothing else records what their nodes used.

## A node depended on its host's language

In German a node did not recognise the C library's words for an unreadable sector, and exited at each start. Java gives no error number, so the launcher now passes on only the host's character set.
With Arabic digits, `%d` changed the text in the high-water file's checksum and the name of a skipped input. Those two no longer use the default locale, and every command sets it to the root locale, since about a dozen of the ledger's messages format numbers too.

## Answers lacked millions of fills and were not stale

In a study of restarts under load, fills waited up to 19 s while under 1.3% of reads were stale, because prices pass the queue.

| Option | Verdict |
|---|---|
| The leader times its own queue | It misses the way from a follower, and starts again with each election |
| Each node times its pending batches | A follower that is slow to receive the journal would make every site stale, although its fills are in |
| The node names its old batches, and the leader checks them | Chosen for waits within the cluster |
| Clients and gateways report their own queues | Every interface would need a new message, and a gateway's queue is short while the backlog is in its socket |
| Infer a sender's queue from its fills' times | Chosen for waits outside. A client keeps only about 140 ms of work unanswered, so most of a long overload waits there |

The inference can't see a sender that connects when it is already a second behind, since that looks like a load of history. It also follows only the newest fills of a connection, so one late FIX session among timely ones at a node is left to that session's own gap.
Only trades count. Cash and reference data may be loaded in bulk with no time that would show it.

## Review

A model that wrote none of this reviewed it. It saw the new tests of memory images, waiting fills and journaled offsets fail with each fix taken out, and saw 0.6.0 print Arabic digits where this code does not.

| Finding | Result |
|---|---|
| With a site dark and no pair yet, a pause of 10 s or two overlapping pauses needed an operator | Fixed. Of 640 combinations of a loss and pauses among three voters, none waits with the guard taken out. With it 360 did, and 125 still do. In all of those the site is lost as a pause begins or during it |
| A sender whose clock lost a second in a busy day made its whole shard stale. So did a quiet sender with a slow clock that followed a timely one on the same connection | Fixed. `LateSenders` allows for drift, and leaves out the time in which a sender had been answered and sent nothing |
| `NarrowLinkTest` failed on one seed | The new messages only shifted the seed onto [an old fault](../bugs/a-narrow-link-sometimes-makes-answers-stale.md), which is fixed |
| A test of `TextIdentitiesTest` sometimes failed its set-up | The lone node must journal over 1 MiB, or its peers need no snapshot. Five seconds of work came to about that, so it now works for seven |
| A shard reaches version 8 while another shard may still have an old node, whose gateway can't read a new reason | Fixed separately. A shard now waits while another shard's node was last seen on the old release |

The stamps were run against real nodes of 0.6.0: one shard was upgraded node by node, with one node taken back once, and each node was paused for 2 s with one, two and three nodes upgraded. No node set its folder aside, and every fill was counted once.

Two overload tests now allow `fills_waiting`. They are as strict as before about prices, since each stale answer must have that reason alone and a price under 250 ms old. `LateInputsTest` checks that the reason does not come early.
