# Staleness by instrument

## The problem

A site lowered a whole feed's watermark to its oldest tick that the journal lacked. Ten old ticks a second, for a stock
that nobody held, made 41% of that site's reads stale. The opposite fault was there too: a live feed vouched for
instruments that it had never named, so a misspelt symbol kept its opening price and looked fresh.

## Late ticks

| Option | Result |
|---|---|
| Ignore them | Their holders would be silently stale |
| Flag holders once a tick is 250 ms old | Until then the age is understated, and a client that adds its call's time can pass the limit unflagged |
| Single out every tick behind the watermark | A handler that stamps its own clock puts all ticks a little behind, and each would be told to every book |
| Within 50 ms of the watermark, lower the feed; beyond, relay the tick and flag its holders | Built first, at `348ba31`. It passed every test, and failed under load |
| **Relay at 10 ms behind. Lower the feed until the tick is 140 ms old; flag only then, or if it came over 50 ms behind** | Chosen |

I had thought of a late tick as one that comes late. But the common case is a tick that comes on time here and late, or never,
at the leader's site. With 1% of 1.5 million a second, a follower always has hundreds that the journal's watermark has
passed, and it waited for a whole round and more before it sent them. So most went past 50 ms, and were flagged.

On three sites at peak with seed 3 and no fault, at `4996ea1`, followers' books spent 13 to 18% of their time finding the holders. A follower that
fell behind saw more ticks as late, and fell further. Two runs had 6.6% and 16% of all answers stale, where `4b21a00` had none but exports
until a site was lost. The leader, which flags nothing of this kind, had 332 stale answers beside its exports.

Now such a tick is sent as soon as a watermark is 10 ms past it, and the leader takes it into the next epoch, out of its feed's
turn. It is in the journal long before 140 ms, and the books never hear of it. In a failover the outstanding ticks do grow old, and are flagged
then. A value that was begun before the flag has no reason for the tick, so each epoch keeps two times for each feed, with and without the ticks
that were flagged after it, and an answer is aged by when it was asked for.

The books say which flagged instruments an account uses, and the desk says how old each is at the answer's epoch. That too had
a hole: a tick was noted at the desk's latest epoch only, so books that were one epoch behind gave it no age.

### Waiting for the commit

The account that holds everything would be stale whenever any tick was late. Its read waits for the commit and is done
again. The second read leaves out ticks that came after the first, or a steady trickle would keep it waiting for ever.

Acknowledgements at first did not wait. But the largest account takes 8% of the fills, and in a run where only one site had the feeds,
7.5% of its answers were stale for late ticks. They now wait as reads do. A list speaks for all accounts, so it waits before it is
made. The stream can't wait without holding back later epochs, and still says `late_tick`.

### Thousands at once

When an eighth of a feed's instruments reached only the far site, that site gave no fresh answer for 7 to 11 s, and the other two gave
answers without its ticks as fresh. A profile showed the first of these causes, and reading the code the other two.

- Each answer walked every flagged tick of every epoch since its own, and read the clock for each.
- Once the site was some 90 ms behind, every missing tick grew old and was flagged: about 100,000 a second, each a visit to all holders.
- A site that was out of touch stopped relaying, a rule that was meant for one that is rejoining.

| Option | Result |
|---|---|
| Give every flagged account the age of the site's oldest tick | One number, but a tick 5 s late would make the holders of every mildly late one wait, and name the wrong instrument. Not built |
| Show the desk committed epochs ahead of the ledger, so that it always knows what to relay | It needs a second table of marks and a second decoding, only to save bytes while a site is behind. Not built |
| Limit the flags that are open | They would still come and go at the full rate. Rejected on paper |
| **Limit the flags of the last 250 ms, and flag ticks that grow old only while few are missing. Relay by the clock once the ledger is too far behind** | Chosen |

A flag now records the epoch that ended it, so an instrument's age at any epoch is one look-up. Each epoch keeps three times that sum up its
flags, for accounts with too many to list. Ticks that find no room age their whole feed, at earlier epochs too.

`bench --day patchy` shows it. On three sites, with scale 1, seed 7311, 150,000 fills a second and 50 s measured, one run each:

| Build | Answers called fresh that lacked an old tick | Stale at A, B and C | Tick to shortfall at A, p99 |
|---|---|---|---|
| 864bc48e | 3,905 | 18%, 20%, 20% | 2,540 ms |
| With these limits | None | 16%, 12%, 21% | 266 ms |
| And with the leader [asking for a lagging feed](prices-in-the-order.md#a-feed-that-lags-at-the-leader) | None | None, one answer, 0.8% | 131 ms |

I had expected the first fix to be enough. Nearly all that stayed stale came from the day's second spell, in which no tick is late at all.

## The age that a client adds

The client added a read's whole time to its age, so one that had waited for a leader came back stale. Reads hid that by asking a second time,
and lists did not. Every reply now says when the node read its ages, as acknowledgements did, and the second request is gone.

That leaves answers that really do age on the way. When a site had a backlog, up to a third of its answers were stale for as long as the backlog
lasted, and had spent up to 8 s between the node and the client. I suspected the links, and then clients that had moved to another site. The socket
queues showed the client's own thread, at 85% of a core for 40,000 answers a second. The generator's heap was growing by 250 MB a second onto untouched pages,
and marking an answer stale built a list by a stream, so a client that fell behind once could not catch up.

An export is one list at one tag. At peak its pass, which yields to fills and sweeps, took 80 to 660 ms, building it 44 to 230, and the way to the
client 100 to 400. It is stale on arrival, and says so. A read of every account by name is answered in batches, each at its own tag, and is fresh.

## Instruments that were never named

A site's own memory would not do: a site whose feed is dead depends on its peers' word, and a restart forgets. So an
instrument's first mention travels in an epoch, with or after its tick, and is replicated state. The old journal does not
say which feed a tick came from, so the upgrade doubts every instrument until the images that follow any restart.

That also ended an old cost. A definition used to make its whole feed stale until the next epoch. Now the new instrument's
holders are stale in any case, so the earlier watermark stands for everyone else until the mention commits.

Noting mentions costs a look-up for each tick. In three rough runs that took a follower's desk from about 2% of a core to
between 2.4 and 6.3%. The look-up now replaces the one that found each tick's feed, and only an awaited instrument makes the desk review its
sets. `DeskSpeed 1` then gave medians of 8.4% for the leader and 2.2% for a follower, against 8.7% and 2.3% at `4b21a00`, side by
side on a busy shared machine.

## A tick that the journal brings first

The desk compared a late tick with its latest epoch only. If that had the tick, or a later one, nothing was noted, although the workers were still answering
from earlier epochs. `check` found one such answer beside an overload. With a follower's workers starved of CPU, 33 of 40 answers were called fresh and
lacked a tick of 460 ms that their own site had accepted. Now none of 40 does, and all are fresh.

| Option | Result |
|---|---|
| Count a late tick's age from its arrival, and delete the flags | [Built](prototypes/arrival-rule.patch), on 6b02c690, and rejected. It deletes 150 lines net and all the workers' part. But it calls an answer fresh that the site knows to lack a tick of 400 ms, which redefines the promise, and it was not fresher |
| Flag an epoch's late marks as it commits | More flags where they cost most. It also misses a late tick that an on-time one has superseded. Not built |
| Age earlier epochs by every late mark that commits | One late tick that nobody holds would make the stream stale for each sweep. It has the same miss. Not built |
| Keep the epoch in which each instrument last changed | A busy instrument changes in every epoch, so each image's old ticks would seem to be lacking. Not built |
| **Keep the marks that the last 250 ms of epochs replaced, and look a journaled late tick up in them** | Chosen |

The look-up gives exactly the last epoch that lacks the tick. The tick ages its feed there and before, for calls that begin after it came. Such a read is
stale only for a late tick, so it waits for the workers and is valued again, by the path that flagged ticks use. The workers hear nothing. The stream can't
wait, and says `late_feed` until that sweep ends.

The price is a row of 32 bytes for each mark. In `DeskSpeed 1`, on a quiet machine, a follower's desk went from about 3% of a core to 5%. That was one run each; three more
pairs on a busy machine were too noisy to tell.

## A relay that waited for its own ledger

A follower learns what the journal lacks from the epochs that it applies, so with its ledger starved it kept a tick for over 200 ms. The other sites
called 22 of 626 answers fresh without a tick that it had accepted over 250 ms before.

| Option | Result |
|---|---|
| Show the desk committed epochs ahead of the ledger | It would send only what is missing. But epochs are deltas on the ledger's state, and a ledger with a full queue is given nothing. Not built |
| Relay after a trip, by the clock alone | 2 of 643, in the first trial on a very busy machine. A trip includes a round, and a lagging follower is what stretches rounds to 100 ms, so it can still wait for itself |
| Also relay at once while epochs are overdue | None of 578, but an idle shard's first ticks went at once too |
| **The same, only if a watermark of this site's has also waited a trip** | Chosen |

A follower that lags now sends every tick, which [an earlier change](cost-of-a-mark.md#needless-relays) had stopped. In `DeskSpeed 1 150`, where its ledger is 150 ms
behind, its desk takes 15 to 18% of a core against 3%, and the leader's 11 to 13% against 7%. On a busy machine both were two to three times that. A promise comes first.

## Flags on a node that lags

With `--scale 1 --seed 7313 --steady --fills 500k` a shard took only 250,000 to 370,000 fills a second, with its workers half idle. The far site lagged, so the ticks that the leader
lacked grew old there and were flagged. Finding which flags concern an account took 15% of its workers, in bursts, so it lagged more, and the leader held fills back for it.

Each row is one run of 20 or 25 s on each of the sets of machines named. Their hosts were busy, and the clocks of the first two sets had drifted for over 90 minutes.

| Change, by itself | Fills a second, on sets 1; 2; 3 | The search's share of the workers |
|---|---|---|
| None | Not run; 280,000; 252,000 | 15% |
| Skip the search when an answer's reasons are already full, and look up fewer options | Not run; 264,000; not run | 15%: no gain here. It stays, as it also spares an allocation for each doubt |
| Room for 384 flags of any kind | 510,000; not run; not run | 6% |
| Flag at 200 ms, not 140 | Not run; 419,000; not run | 2%, but 23% of B's answers were stale |
| Never flag a tick for growing old | Not run; not run; 468,000 | 14 to 21% stale at every site |
| **256 flags for ticks that grow old** | 502,000; 330,000; a spoiled run | Not profiled |

The last keeps the room for ticks that come late, one of which would otherwise make its whole feed stale. At the ordinary peak it showed no gain. On fresh machines, with one run each of seeds 9102 and 7313, the p99 at the leader's site was
383 and 137 ms without it, and 770 and 225 with it. With it, and with rounds of at most 50 ms, they were 243 and 140. Such runs differ that much by chance, so this needs more of them.
The loop is weaker, and not gone: under overload a follower still gave 2 to 12% stale answers.

Flags could still take a quarter of a lagging worker. Ticks grow old at a desk when the ledger's queue is full, which by my estimate is when the workers are 100 ms behind, and
answers are then close to stale whatever is flagged. So while an epoch has waited that long for the workers, a site flags no tick for growing old, and only 64 in 250 ms for coming late, against 4,096.
The rest age their feed, so no age is understated. A test pins that count. What it gains in the workers' time, and costs in stale answers, has not been measured by itself. With it, a far node that was confined to four cores at the peak
gave 1.2 to 1.4% stale answers and kept up, and the other sites gave almost none ([overload.md](overload.md#a-slow-follower)).

## The rule as it stands

A site sends the leader any tick that the journal lacks as soon as the journal's watermark is 10 ms past it, and the leader
puts it in its next epoch. So ticks that only some sites lose or delay make nothing stale.

At a site that has the tick, an answer that lacks it counts its age from it. If the tick came well behind the watermark, or has waited long,
only its holders' ages count from it. Otherwise its whole feed's age does, with the reason `late_feed`. The same happens when thousands of ticks are late
at once, or the node lags.

A read, an acknowledgement or a list that would be stale only for late ticks waits up to 120 ms for their commit, and then for the node to apply
it. It is then answered afresh. A tick that first comes during such a call counts as coming after it. The stream does not wait: its
events and heartbeats are stale meanwhile.
