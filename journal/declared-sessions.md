# A FIX session is declared, not inferred

## The problem

The session layer guessed four facts from a counterparty's messages. Each guess had an expected-fail test or a fault script.

| The guess | What went wrong |
|---|---|
| Two connections with the same CompIDs may be two copies, and a Logon belongs to the one whose numbers are nearest | A copy that reconnected was taken for the other, and flagged every account. A reset at another node was taken for a second copy, and lost fills with no flag |
| A venue resends if it has been seen to | A venue that never resends could restart its numbers, reach the old one, and lose fills with no flag |
| A venue that is not logged on is closed | One that never logged on flagged nobody, and a node that was killed while it dialled at night flagged everybody |
| Any account may trade anywhere | One venue's gap flagged the whole firm |

## Design

| Question | Options | Chosen, and why |
|---|---|---|
| What says that two sessions are copies? | The same source; `copy_of`; a `copy` name | The name. The benchmark's six sessions share a source and carry different fills, as an exchange's partitions do. Sessions with one name make one copy together, so the default is safe and partitions can have copies |
| How do the shards learn the declarations? | In each progress report; from each node, merged; the whole list from the node that started last | The last. A venue that never logs on has no report. A merge by node could never drop a session after a reshard, as the child inherits its parent's nodes |
| How does a copy stand in? | Close the failed connection, as a second connection of one session does; keep it open and suppress its gap | Keep it open. A closed connection counts as a clean Logout, so its successor would skip the checks, and could not stand in for the other copy later |
| When is a covered loss forgiven? | At once; as a pending loss with its own state; by delaying the judgement | By delaying it, until the other copy has passed the new Logon or its lease has run out. That needs no more state |
| When does an absence's gap end? | At the end of the hours; at the next Logon; at a Logon in the same period | The last. The next day's Logon with number 1 would otherwise clear a day that was missed |
| Whose accounts does a gap flag? | The session's; those of all the source's sessions | The source's. A gap is stored with its source, and senders of files open gaps too |
| How is a sequence's first report journaled with its fill? | In one input; the bookmark first | The bookmark first. Fills travel in columns to one shard, and the bookmark goes to all. It costs one commit, once a sequence |
| Where does a returning shard wait for the others' connections? | In the FIX gateway; in the node | The node, whose client port answers before the gateway starts |

A session that omits `resends` is treated as one that states `false`, since both need a resent report as proof. Two simultaneous
connections of one session still work, because release 0.5.0 documented that as a second copy, and a connection that is proved to be alive
beside another is no guess. SubIDs do not tell sessions apart: the cluster's own CompID can always differ.

The gap at a first Logon after an upgrade from 0.4.0 needs no word from the upgrade itself. Version 4 kept a record of each session that had logged on, so the
rule also covers a cluster that 0.5.0 upgraded and whose venue has not been back since.

## What the venue model found

The model now plays each seed with one copy and with two that fail independently. Even seeds declare `hours = "always"`, and with one copy they are then checked
after a Logout too. A venue that keeps no messages is checked at once, and no longer only after its next report.

| Seed, well-behaved | What happened | Fix |
|---|---|---|
| 8896 | A bust was lost with no flag. A new sequence repeated the last report word for word under the same number, and passed the check. The reports that came in place of the old heartbeats were tolerated, as a second copy's might be | Such a report makes the node read the whole sequence again |
| 1952 | A false `reset-`. Each shard had missed one connection, and the Logon went on from the wrong one | A Logon also asks for the last report of every other open connection |
| 4200, 9515 | The same, but the shard that knew was silent at the Logon | The connection asks that shard again |
| 22415, 22498, with spreads | The same, from two Logons at two nodes within milliseconds, of which the venue had given one up | Every connection asks the shards once more after its Logon, and accounts for a bare Logon whose number was gap-filled |
| 4431 | The same, caused by this work: the early bookmark was journaled before the resend that accounted for a dead Logon | The bookmark waits up to half a second for a resend |

Seeds 4960, reckless, and 27509, unruly or reckless, lose fills with no flag, and have no fix. A venue that resends nothing logs out, starts a new sequence without tag 141, queues exactly as many reports as the old
sequence had numbers, and logs on. Message for message, that is a venue that goes on after a Logout. Flagging it would flag every such venue each morning. `UnprovenLogonTest` has
the expected failure.

## Cost

An execution is looked up in its source's list of accounts, by a hash of the source's name and one bit. `LedgerThreadSpeed` with `-Dids=text -Dworkers=1 -Dfills=100000 -Dseconds=3`
ran twice each way, on four cores that were also running the venue model. Outside the kernel, in bursts, a fill took 794 and 857 ns with no list, and 825 and 794 ns with
`-Dlisted=true`. The difference is within the noise, and the allocation is the same.

## Wrong guesses

- That pinned seeds keep their meaning. The first report's delay shifts every later event, so two seeds that had to end flagged now end exact. The causes have tests of their own in `UnprovenLogonTest`.
- That `Times.toNs` could convert a period's start. It refuses the day before 1970, where the ledger's tests begin, and would have stopped the ledger.

## What is left

- A venue that is absent within its hours, and returns with a reset that discards what it had queued, ends its own gap. A venue that is only late sends the same Logon.
- A node that is killed while it dials within the hours, or with `hours = "none"`, still leaves a gap.
- A shard that stalls for over 5 s while the venue cuts connections in silence and moves can raise a false loss, as it takes the later of two connections for the older
  (well-behaved seed 28285, an expected failure). Trusting the one that continues a Logout would be unsafe, since a new sequence continues a Logout too.
- So can two shards that stall in turn while the venue reconnects twice (seed 300188 with spreads, an expected failure).

Seeds 20,000 to 29,999 were played in all seven ways before the second reading. The three with two copies, and the one with spreads, had no failure. With one copy, the failures were 27509, 28285 and 28442.

## A second reading

A second reader, a model, checked this work, and fixed two false losses.

| Seed, well-behaved | Cause | Fix |
|---|---|---|
| 5566 and 300879 with spreads, 202138 | The node died at a session's first Logon. Its next connection went on from the node's own file, so it did not ask for that Logon's number. That connection died too, and no later one could account for the first | A connection that goes on from the file asks again from that Logon's number. A first fix ignored a file with no report, and missed seed 300879, whose file had one |
| 28442 | A stalled shard heard of a connection after its successor, and took it for a new sequence | The successor takes it up when it arrives |

Two changed tests had become weaker, and are strict again. The pinned seeds each state how they end. `RenumberingTest`, `SecondCopyTest` and `UnprovenLogonTest` allowed any `conflict`, and
now allow only that of a trade which the model itself finds unordered. The other changed tests pin rules that are gone, and their replacements are as strict.

The loss of seeds 4960, 27509 and 50498 has no fix. The venue discards reports that it queued after a Logout, and sends the very messages of a venue that queued none.
