# The journal's format on disk

## Problem

Every acknowledgement waits for a sync, so the sync must be short, also while a 60 MB snapshot is written. After a
crash, recovery must tell a write that never finished (drop it) from damage to synced data (the disk has lost promises,
and must say so). etcd issue 6378 and NATS issue 7549 are reports of getting each side wrong.

## Decision

A **group** is all that one sync writes. It takes whole 4 KiB **blocks**, and every block carries a CRC32C, its
segment's number, and its group's start and length.

- A synced page is never written again, so a page garbled by power loss holds nothing that was acknowledged.
- A group is written only after the one before it is synced. So an unreadable group with a later group after it is
  damage, and one with nothing after it is a torn write, whichever of its pages survived.
- A recycled file's old blocks name another segment, so they never count.
- A segment's last group says that another segment follows, so a missing last segment is seen too.

Segments are prepared off the journal's thread: filled with zeros, or renamed from a dropped one. They start at 256 KiB
and grow to 32 MiB. If the next is late, the current one just grows, so the journal never waits for a snapshot.

## Measurements

ext4 on a virtual disk, shared machine, two runs of 2 s each; milliseconds for one append and sync.

| Case | p50 | p99 | Worst | Rate |
|---|---|---|---|---|
| 2 KB groups, file grows | 0.33, 0.33 | 0.65, 0.84 | 3.1, 3.1 | 2,900/s |
| 2 KB groups, prepared segments | 0.12, 0.12 | 0.32, 0.30 | 2.7, 1.2 | 7,700-7,900/s |
| 100 KB groups, prepared segments | 0.18, 0.19 | 1.02, 1.11 | 4.2, 7.4 | 290-340 MB/s |
| 2 KB groups beside a 60 MB file synced once | 0.15, 0.12 | 0.34, 0.38 | 10.2, 12.5 | |
| 2 KB groups beside a 60 MB snapshot synced every 512 KiB | 0.14, 0.13 | 0.50, 0.57 | 1.2, 1.6 | |

Preparing gained 2.7x here, less than the 4x seen on another machine. Small snapshot syncs make the p99 slightly worse
and the worst case eight times better. Recovery read 737 MB in 1.4 s and 644 MB in 2.1 s.

## Options turned down, by reasoning and not built

- **Packed records**, with each sync rewriting the last partial page. It saves the padding, but is safe only if a device
  never garbles a page that it is overwriting. Padding has a real price: 2 KiB a group on average, 8 MB/s at 4,000
  groups a second, so 2 GiB of history covers less time. Snapshots are paced by bytes on disk for that reason.
- **One checksum for each group.** If a group's first page is lost or hit, its length is gone too, and recovery would
  have to search payload bytes for the next group.
- **A separate file for term and vote.** It needs a second sync for each vote. Instead the latest such record is copied
  to the head of every segment.

## What the format can't do

Damage to the very last group before a crash looks like a torn write. The result is the same as a slightly old disk,
which the restart rule already allows for. A clean stop appends an empty group to close that hole.

Linux keeps the pages of a failed sync readable, so a restarted process would take them for durable. Modelling that in
the simulated disk showed the hole in the first version: the journal now blanks the group's first page before it stops.

## Evidence

`CrashTest` crashes a workload of appends, snapshots, a peer's snapshot, trimming and archiving at each of its disk
operations, with and without power loss, on a disk that drops, tears, garbles and reorders whatever is unsynced.

## Other files in a data folder

`spare-N` are dropped segments, kept for reuse. `lock` keeps a second process out. `damaged-identity` and `diverged-identity` are the identity file, renamed while the
folder is being [set aside](setting-aside.md). The next start finishes that.

Older snapshots are thinned to one for about each 256 MiB of journal, and the journal always starts at one.
