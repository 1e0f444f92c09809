# A shard's peak by FIX and by HTTP

## The problem

Release 0.5.0 took some 290,000 drop-copy reports a second, and the peak is 400,000. A report became a string, a table of fields, a record and
a row. It was encoded and encrypted on its way to the node in whose process it already was. Each batch went to the leader three times: to ask whether the instruments had
changed, with its fills, and with the session's bookmark. [fix-speed.md](fix-speed.md) has the work before this.

## What a fill costs

`FillPathSpeed` sent plain reports to one of two nodes at scale 0.25, with TLS and fsync. All shared four cores of a machine whose other cores were busy.
These are single runs, and equal runs differed by up to a third. Numbered fills cost about what they did on a quiet machine, but FIX in 0.5.0 cost a quarter more. The limits are estimates.

| Thread, ns for a fill | Limit | Before | After | Numbered |
|---|---|---|---|---|
| Thousands a second | | 183 | 233 | 400 |
| The socket's | 250 | 2,130 | 850 | |
| Reading | 400 | 4,960 | 1,040 | |
| The gateway's client | 100 | 1,750 | 700 | |
| `clients` | 100 | 580 | 320 | 450 |
| `ledger` | 250 | 890 | 740 | 380 |
| `index` | 200 | 340 | 270 | 120 |
| Workers | 540 | 1,290 | 1,000 | |
| The whole node | | 15,700 | 7,850 | 3,500 |
| Bytes allocated | 0 | 6,130 | 2,220 | |

Both FIX columns follow version 6, which had already ended the trace of each fill and the second record for an order's first fill.

By HTTP the node took 250,000 fills a second at 9,030 ns before, and 355,000 at 4,770 after, with the new engine and admission window too. The two clients' threads went from 1,840 ns to 760.

At 80,000 fills a second, where batches are small, the realistic mix cost the node 24,500 ns for a fill and the plain one 17,800, which is 1.4 times. At full speed it was 17,900 against 7,850, which is 2.3 times. The goal was 1.5.

## Each change

| Change | Its gain, for a fill |
|---|---|
| Reports are read where they lie, into columns | Reading: 4,960 to 1,560 ns, and 3,020 bytes to 230 |
| Consecutive reports pass the session as one step | The socket's thread: 2,130 to 1,700 ns, and 2,430 bytes to 1,660 |
| A gateway hands its batches to its own node in memory | The two clients' threads: 2,050 to 1,020 ns. Threads that it doesn't touch were a third cheaper in that run, so its own gain is nearer a quarter |
| A batch names the instruments' position, and the bookmark follows right behind it | Two round trips of three, each 35 ms at the far site |
| A busy session reserves outgoing numbers | An fsync for each answer to a TestRequest. Not timed apart |

### One statement of each rule

A second reader would state the rules twice. So `CachingReader` states none. It remembers what the general reader found for a message's
form, which is its tags and the values of those that decide its meaning, and for the bytes that describe its contract. It reads only ids, numbers and times itself.
A message that it can't vouch for goes to the general reader, and the next one is tried afresh. `CachingReaderTest` and `BothPathsTest` compare the two.

Columns hold a fill's TradeID and charges too. The ledger takes these from the bytes if they would only be saved, and otherwise makes the records that they stand for.

### One round trip

A batch carries the position up to which its gateway had every change to the instruments. The shard keeps the position of its last such change as replicated state, and
refuses an older batch whole. The gateway then catches up and reads the same bytes again.

A bookmark may be saved only after all that it covers. So one that is sent early names the batches before it, and the shard takes it only if it has saved them all
with no refusal. Otherwise the usual one follows. With several shards a session's fills go to more than one, so the bookmark still waits.

## Sessions that fell behind at the start

With all of the above, `bench --via fix` took 396,000 a second, yet fills from its fourth second were answered in its twentieth, and no thread was busy.

A session whose lease lapses flags every account, and the benchmark's wait stays open until an answer has no flag. So one slow session holds up every figure. Three causes were found.

1. **The instruments came late.** A node fetched them only when a session first needed them, in 50 parts, one after another, from the thread that serves exports at a tenth of the usual priority.
   A node with FIX sessions in its configuration now keeps its copy current from its start. It asks for eight parts at once, and the thread for lists serves them. That took the wait only from 16 s to 14.
2. **A lease's renewal waited behind the session's own fills,** in the client and at the leader. With one renewal in flight at a time, that wait counted twice. By arithmetic, a session with a backlog
   lapsed below some 80,000 reports a second, which is just what each of six gets while they catch up. Renewals now have a connection of their own. This was not timed at scale 1 when this entry was written.
3. **The start is cold.** The code is not yet compiled, and each contract's first report goes to the general reader. A node with FIX sessions now reads made-up reports as it starts.
   At scale 1 that cut the CPU for a session's first 10,000 reports from 649 ms to 192, and for its first 50,000 from 1,003 to 343.

A profile at scale 1 then showed why a short lapse lasted for tens of seconds, and what caused the first one.

- **A gap was a flag on each account.** The ledger sent the workers one effect for each account to raise it, and another to clear it, which took the time that the session needed to catch up.
  The open gaps now go to the workers as one shared list. Raising and clearing one allocated 835 bytes for each account, and now allocates under 16.
- **Answers to TestRequests waited for an fsync** whenever the session's reserve of outgoing numbers ran out. The timer's thread now renews the reserve ahead of need.
- **The benchmark started its sessions 2 to 3 s late,** because each built its own table of symbols while the run's clock was running.

In the next run at scale 1, no answer was flagged for a gap.

## The socket's thread

QuickFIX/J's sockets use MINA, whose TLS allocates a buffer for each record. FIX connections now use Netty and BoringSSL, as every other port does, and QuickFIX/J keeps the session's rules.
The thread took 1,550 ns and 1,540 bytes for a fill at 150,000 a second, and now takes 570 ns and 310 bytes at 350,000. The rates differ, so some of the gain in time is from larger reads.

## The venue model

`AnyVenueTest` played 600 new seeds after the reading changed, and 1,200 more after the bookmarks did, each with seven kinds of venue. Three plays of the reckless one lost a fill with no flag.
In seeds 810083 and 810211 the venue lost its store, and the node died, before any report of the sequence was journaled. The manual says that this leaves no sign.
The same three seeds fail without any of these changes. The model has two shards and sends no TestRequest, so it does not try early bookmarks.

In seed 810726 a Logon with number 2 was cut before report 1 was resent. The venue reset at another node, which died. The third connection took the two Logons for one sequence that the shards had listed out of order.
Journaling ResetSeqNumFlag would not help: a reset followed by Logon 2 is harmless, and a venue can reset without the flag. The missing fact was their order, so version 6 journals each Logon's SendingTime.
A connection with no report is no longer continued if a Logon that was sent later went back in the numbers.

That left two losses: a second Logon whose SendingTime is no later, and two Logons with one number, which were taken for a retry. One rule now covers both:
**a later Logon whose number the earlier connection had already reached begins a new sequence.** A node already answered no Logon until the journal held it, so the journal knows which came first.
Each Logon is dated by a Lamport clock, at its SendingTime or just after every Logon in the journal, whichever is later. The exception for retries is gone, since a FIX engine uses up a number on every Logon that it sends.
An engine that does reuse the number gets a needless flag, but only if the first node died during the handshake. All six cases in `UnprovenLogonTest` failed before.

The rule does not end the other known seeds, whose traces were read again. In 4960, 27509, 403867 and 406401 a venue that never resends starts a new sequence after a Logout, and queues exactly as many
reports as the old sequence had numbers. In 810083 and 810211 it loses its store before any report is journaled. Either sends just what a well-behaved venue sends, which other tests require to be quiet.
Seed 501388 is a false flag of the known kind: two nodes die while the two shards stall in turn.

Some 45,000 further seeds found six more losses with no flag, and a false flag. Each that is fixed is a case in `AnyVenueTest`.

| Seed | Cause | Rule |
|---|---|---|
| 2002809 | The reset used a number of a later connection, which the one that lost a report had not reached | A reset ends every connection before it that has no report to prove its sequence |
| 2002341 | A Logout settled the loss of an earlier connection that was never proved to be continued | It settles only those that were |
| 2002347 | A second copy that logged out and on again was taken to cover its own earlier break | Its coverage never reaches back over a break |
| 2108288 | Only an unanswered Logon showed the reset, and the shards forgot it | They keep it until the connection that it may have ended is heard again or settled |
| 2205238 | The same, but the Logon was cut or refused before the shards heard of it | Every authenticated Logon is journaled, answered or not |
| 2409756 | The connection whose Logon showed the reset was taken up, and so no longer listed | [Fixed](bugs/reset-forgotten-once-taken-up.md) |
| 2107634 | A GapFill over a Logon accounted for its connection only if the shards told of that late | It also does once the sequence, with a report in it, is judged to be the same |

Seed 2008331 is another lost store, and 2301676, 2406216, 2409491, 2507558 and 2509252 are further resets after a Logout.
Seeds 2404143, 2408687 and 2506209 are false flags while shards stall. Seed 2105044 is a false `conflict`, when two copies deliver two corrections of one trade that have the same TransactTime.

## What failed

- The first fix for seed 2107634 let any GapFill over a Logon account for its connection. With two copies, that kept the shards from judging a loss, and seeds 2303426 and 2308196 lost a fill with no flag.
- A busy session sends about 800 batches a second. Spacing them 3 ms apart left the node's CPU as it was: 12.6 and 12.8 µs for a fill at 120,000 a second, against 12.1 and 13.0.
- An account's first charged fill of a day went through all the rules, which seemed rare. With many accounts it was a ninth of the `ledger` thread's time. It is now taken from its bytes too.
- Pooling MINA's buffers saved nothing. Two thirds of the socket thread's 1,450 bytes are a buffer that MINA's TLS makes for each record, by a path that the pool does not reach.

## Still slow

- **A fill with a commission.** `bench --via fix --realistic` acknowledges each order, gives each fill a TradeID, and charges three in ten. A charged fill
  leaves three notes and a posting of cash. Keeping the charge in the fill's own record would save 0.6 of the mix's 2.9 keys for a fill, an estimated 300 ns, so it was not built.
- **A contract's first report** in each session goes to the general reader. A cache shared between sessions would save about 0.5 s of CPU for each, once, so it was not built.
- A bust, a correction, a trade capture and a spread's summary still make their batch wait for the leader.
