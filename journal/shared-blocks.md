# Shards share the bytes of their marks

**State: built as [a patch](prototypes/shared-blocks.patch) on 5b7008ef, and not in the product.** It passes its tests in the simulator, but it has not run with ten shards.

## The problem

Every shard journals every mark. With 1.2 million instruments and 10 million ticks a second, twenty shards would put 182 MB/s of marks on the far link, beside 44 of fills. The limit is 120.
[One journal of prices](shared-price-journal.md) would save those bytes, but adds a commit to every price, and ties snapshots and recomputation to a second journal. Sending only held instruments saves under a quarter.

## The design

A *block* is the encoded marks of one of shard 1's epochs, with whole prices. Each site gets it once.

1. Shard 1's leader cuts each instrument's latest tick up to a source time, the *cut-off*. It sends the cut-off and the blocks to its peers, and each site's other nodes fetch them there. Nobody waits for a commit.
2. Another shard's leader then cuts **its own** ticks up to the same cut-off. It encodes that epoch as the block, runs that say which of its marks count and under which ids, and the marks that the block lacks.
3. The link to a far peer replaces the block by its SHA-256 hash. The peer puts the bytes back before its sequencer sees the message, so every journal on disk is whole. It holds that message, and those behind it, for up to 25 ms.
   It then drops the message, which the sequencer sends again whole, and the leader stops abridging for 50 ms to 1.6 s.

A leader follows shard 1 until its last cut-off is 100 ms old, and then cuts by itself. Sharing begins once a site's nodes take 40 million conflated ticks a second in all, which is about ten shards of the wide book. Rounds are then at least 40 ms.

| Option for step 2 | Verdict |
|---|---|
| Take the block's marks as a relay, and translate its ids by a replicated table | Not built. Shards' ids differ once a fill names an undefined instrument. The table would have to survive upgrades, forks, recoveries and reused ids, and one wrong entry is a wrong price |
| Cut all one's ticks when the block arrives | By then two or three more messages of each feed have come. By arithmetic, a third of the marks would differ |
| **Cut one's own ticks at the same cut-off, and match marks by price and time** | Built. The ledger sees a plain epoch and has no new state. A block can change when an epoch is cut and how it is encoded, and never supplies a price |

Cutting as of an earlier time needs the marks that were replaced before an epoch had them, which go in a log. The epoch's watermarks must be from before the first later tick arrived,
since a publisher may have conflated an earlier tick into that one.

## Late blocks

The first version gave up on a cut-off that was 20 ms late, and on a block after 10 ms. With nodes that were short of CPU it left out 0 to 37% of the other shards' bytes, so a far link that was sized for it
would have filled just then. It had five faults:

| Fault | Change |
|---|---|
| Cutting, encoding and passing on a wide block takes about 20 ms by itself | A cut-off may be 60 ms late |
| A cut-off was moved up to the previous cut, so none could be more than a round late | The log keeps whatever no epoch has had. Ticks that have waited 60 ms go anyway, or a market that fell quiet would keep its last ones for ever, as a test showed |
| A cut-off that came while the workers were busy was lost, and so was a cut that came while a node was asking again | Both wait their turn |
| Later entries overtook one that waited for its block. The sequencer takes a gap of 4 ms for a loss, and sent the entry again whole | Messages stay in order |
| One missed block stopped the saving for half a second | The pause starts at 50 ms, and doubles |

## Bytes and costs

`DeskSpeed 10` with `-DsharedWith=1` runs the real desks and encodings of two leaders at different sites, on simulated time. Each site loses 0.05% of its ticks and delays 0.5%. All feeds flush at the same moments at both sites, which flatters the result.
The blocks are 11.5 MB/s.

| The cut-off's delay, ms | 7 | 25 | 45 | 55 | 70 |
|---|---|---|---|---|---|
| MB/s that another shard adds | 0.16 | 0.16 | 0.15 | 0.15 | All of its own |

Twenty shards would then send 44 + 11.5 + 19 x 0.16 = 59 MB/s, and about 8 more of [fill numbers](number-exchange.md#merged-messages). Without blocks they send 234, and ten shards 117.

The price is CPU and age. With a delay of 20 ms, another shard's leader needs 16 to 18 ms of each 25 on its price thread, against about 13 when it cuts by itself. Its prices are older by the delay and 4 ms more.

## What is and is not shown

The patch gives the simulator a second shard, whose instruments have other ids. Answers stayed fresh on 35 seeds while blocks were lost, late or never committed. Every promise held on 150 seeds of random faults in both shards,
25 of them with nine voters. Witnesses are always sent whole entries. The simulator's epochs have five instruments at most.

Real nodes had four cores, which other work shared. No answer was wrong.

| Shards | Stale answers | Share of shard 1's epoch bytes left out | Of the others' |
|---|---|---|---|
| 2 | None | 89% | 79% |
| 3, starved of CPU | 98%, and 93% without blocks | 97% | 0 to 4% |

So the saving still ends in a deep overload. Rounds are long by then, which saves bytes too, but less on a wide book. The next run is on 32 idle cores, with `on` and then `off`:

    python3 journal/prototypes/far-link-bytes.py on --shards 10 --scale 0.03 --wide --fills 6000 --reads 300 --ticks 300k --steady

That script is in the patch. The patch has no test beside a shard 1 that still runs release 0.5.0. A leader's price thread is [nearly full](wide-book-in-nodes.md#where-it-stands) without it on older processors, so that should be relieved first.
