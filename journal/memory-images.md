# A voter that may have been restored from a memory image

A machine that is put back to an image of its memory runs the same boot, still verified, without the entries that it acknowledged after the image.
Until version 8 only a peer's echo of its count of writes could show that. This left two ways to lose saved fills:

- The only peer that had heard the later writes was lost or had restarted, and the restored voter formed a majority with one that had been cut off.
- The restored voter made as many writes again before it heard a peer, so the counts agreed.

## The rule

A restore takes at least a second, and to the process it looks like a pause. So a voter that has stood still for a second withdraws: it appends nothing, and exchanges only greetings and heartbeats (`RestoreGuard`).

| Who has answered since the pause | The voter |
|---|---|
| A peer that has heard it further on | Sets its folder aside |
| The same boots of both peers, or its partner's, or a peer that vouches for it | Goes on as before. A leader keeps its term |
| One same boot, after an ordinary pause (below) | Goes on as before |
| Both peers, or its partner, but one of them has restarted | Takes part as an unverified voter until it has an entry of the present leader. A leader steps down. In a pair the longer log wins |
| Fewer | Waits for the missing peer, or for `attest` |

Among nine voters, "both peers" is five of the eight, or two of a site pair. The nine-voter model was not changed: it already has a voter that comes back with an old disk and takes its term from those peers. It does not model the second row.

A hypervisor can restore the clock with the memory, so messages also carry `Stamps`: the sender's time, and the latest time that it has had from the recipient.

- A voter finds that its clock has missed a second by comparing it with a peer's. The comparison uses bounds from both directions, so a delayed message raises no false alarm.
- The restored voter learns that only when it hears the peer. So after a second's silence a peer drops everything but greetings and heartbeats that was sent before the voter heard it again. Otherwise a follower would commit a restored leader's new entries.
- A voter keeps the stamps that it has sent and that are not yet echoed. An echo that is not among them proves a restore, whatever the counts say. After a silence the peer goes on echoing the last stamp from before it, or the restored voter's first message would overwrite the evidence.

A node of 0.6.0 reads none of this, and witnesses have no version in the ledger. So each link decides for itself, by a mark in the count of writes, which that release echoes unread. A voter applies the rule only while all the peers that it has met send stamps.

## An ordinary pause

With one node lost and no pair yet, a pause of a survivor gives the same bytes as a restore during a cut. The strict rule would stop the shard after any pause of a second in an outage's first 10 s, which is far more likely than a restore.
So one peer is enough in these cases:

| When the pause began | And |
|---|---|
| The two were in touch | The voter had already lost the third, or the peer went on hearing the third for 300 ms. A peer that is cut off loses both at once |
| The voter heard neither, as when its peer had paused first | The pause lasted under 10 s, by the peer's clock |

Among nine voters it takes four such peers, and in the first case any of the missing voters stands for the third. The Spin model has neither exception.

| Option | Verdict |
|---|---|
| Always wait for both peers | Safe, and it is what the Spin model checks. A site's loss and a long garbage collection would need an operator |
| Wait only if the peer lost both others throughout | That is also true of every pause after a site's loss, so it is hardly narrower |
| Excuse only a pause of under 10 s that began in touch | It was the first rule. With a site dark, a longer pause or two that overlapped needed an operator, where 0.6.0 had healed by itself |
| Treat the pause as a restart | A leader that was paused with the whole host would lose its term, and the boot's promises would be lost |
| Echo a checksum of the latest write | The peer's echo moves on as soon as it hears the restored process. It needs the same frozen echo as a stamp, and a checksum of each entry |
| Stamp every message | An entry's overhead on the far link rose to 43 bytes, and a snapshot on a narrow link went over its budget. With a stamp every 24 ms while writing and every 250 ms otherwise, it is 29 |

## What the model found

With `IMAGE`, `consensus/spec/sequencer.pml` holds for one image and two further restarts (18.5 million states), and for one image and one promise (1.2 million). It catches a restored voter that goes on at once, one that hears only one peer, and one that trusts a restarted peer.
Its first runs showed that a restored leader's messages must not be delivered after the restore, and that a boot which the image never met must count as restarted.

## What stays open

Each of these needs a restore, and the loss or restart of the peer that saved the fills with the restored voter. No real machine was restored in any test.

- The other peer was cut off within about 250 ms of the image, in such a way that the pause looks ordinary.
- The image was taken while the voter heard nobody, and is put back within 10 s.
- The image is from a time when the voter was one of a pair. The pair has ended since, and the old partner has restarted with a disk that lacks the fills.
- A leader is restored with its clock, and appends entries before it hears anyone, while the follower that knew better has restarted. Two logs then have different entries under one term and index.
- Among nine voters, the restored voter was cut off from the five that answer it, and the one of them that holds the fills is then lost too.
