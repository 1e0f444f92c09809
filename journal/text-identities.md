# Text identities, busts and the FIX gateway

Figures are from one shared 32-core machine at a load of 50-75, so ratios mean more than the numbers do.

## Where the identities live

A FIX correction names an ExecID and new figures, so a shard must keep each fill's content as well as its identity:
tens of millions of records. They are replicated state, so snapshots, transfers and the state hash must cover them, and
a snapshot may not pause the shard.

| Store, with 2 million keys looked up and added | Ascending keys | Random keys |
|---|---|---|
| H2 MVStore 2.5, 32 MB cache, 2 GiB heap | 1.3M/s, longest batch of 250 29 ms, 70 MB | 0.27M/s, longest 758 ms, 1,164 MB |
| The same in a 256 MiB heap | 1.7M/s | Out of memory |
| An append-only log and a hash index, in mapped files | 1.6-1.8M/s, longest 18 ms, 103 MB | 1.8-2.0M/s, longest 14 ms, 108 MB |

This was a throwaway loop, run after the log was built, with MVStore otherwise at its defaults. ExecIDs that are hashes
or UUIDs make the random column a real case. The log was chosen beforehand for another reason: its length freezes it,
so a snapshot needs no copy, and its bytes are the same at every replica, so the state hash can be taken over them. The
index is derived, and is rebuilt on restore. It grows by splitting one 256 KiB table at a time. Everything the ledger
needs from outside is then one call, "give me a block of zeros", which the simulator answers from the heap. The files
are unlinked at once and never synced, since the snapshot and the journal are the durable copy.

In the whole ledger, 5 million fills went in at 684,000 a second and left 31 MB on the heap. A batch of 250 took 1.5 ms at
p99 and 101 ms at worst; the cause of that one was not looked into.

The cost was that every snapshot carried every kept record, and a restart indexed them again. The log's bytes remain, but it now lives in
[segments on disk](identity-store.md), with another index.

Retention counts distinct trade dates, not days, so that weekends cost nothing and an old day can be loaded into a new
cluster. It needs no clock in the ledger. A few mistyped future dates would push the real ones out, so a node refuses a
date more than 4 days ahead before journaling it.

## Any order, one result

Applying each correction as a difference from whatever stands makes the result depend on arrival, and two sites' copies
do interleave. Instead a trade and its amendments form a tree, and what stands is a function of the tree: nothing if it
has a bust, and otherwise the correction of highest rank. Time alone is not a rank, because a sender may stamp whole
seconds, or give every correction the trade's time. So a correction inherits the later of its own time and its parent's,
and then depth and the ExecID break ties. The tests try every permutation of eleven such stories.

An early correction could be booked at once, as it has full figures. But if it names a missing earlier correction of a
fill that is present, the trade is doubled until the link arrives. So it waits in suspense, which also shows an amendment
that will never find its trade, such as one with the wrong trade date.

A numbered fill's content is not kept, so its amendment restates it. An early one could simply take the fill's number,
which needs no hook on the hot path, but a mistyped bust would then swallow the real fill. It waits too, and each saved
fill asks whether anything waits for its number. Nor is "this number was seen" enough to undo a fill: a settled range
also covers other shards' fills. The shard now records how far it has forgotten each source's fingerprints. Beyond that
point a missing fingerprint proves that the fill is elsewhere. Before it, the restatement is trusted.

## Received only once saved

QuickFIX/J stores a message's number when the callback returns. The plain way to make that mean "saved" is to wait in
the callback. The other two designs keep the session's number in memory and store only the first unsaved one.

| One session, fills/s once warm | Metro site | Far site |
|---|---|---|
| Wait for each fill | 94-113 | 23 |
| Read ahead, one fill to a batch | 69,000-87,000 | 69,000-95,000 |
| Read ahead, in batches of whatever has gathered | 100,000-111,000 | 105,000-114,000 |

The first two were edits of a few lines to `Pipeline`, and were not committed. Larger batches also put fewer headers in the journal.

Reading ahead opens a hole that the plain way lacks: a Logout's reply or a reset tells the sender that it may forget its
messages. Both wait until nothing is unsaved. So does the reply to a TestRequest, which gives a sender a way to ask.

The engine's source shows that it resets the numbers for a Logon with ResetSeqNumFlag before it asks the application about
credentials, and counts a refused Logon as received. Passwords are therefore checked in a filter ahead of it.

Two results looked like lost fills and were not. An outage test counted 99 of 100 as saved; run again, it showed 88 saved
and 12 duplicates with the right equity, as the client had resent a batch. The benchmark once read back 397,441 of 400,000
fills; it read at another site with no token for them. When that happened again, a confirmed read had them all.
