# A venue that loses, resends, renumbers and moves

`AnyVenueTest` plays seeded sessions against the real receiver, engine, pipeline, booker and two real ledgers. Each seed is played twice. A well-behaved venue must
end with the figures of `ModelTrades` and no flag. An unruly one must leave each account exact or flagged, at the end and after each pause of 5 s.

## Design

| Option | Verdict |
|---|---|
| Real nodes and sockets | Leases and resends take seconds, so a seed takes a minute, and does not repeat |
| `Numbering` and `Sessions` alone | Quick, but most of what it found lies between them, in `Forerunners` and `Link` |
| **A `Scheduler` for the session's time and threads** | Chosen. A seed takes about 50 ms. The sockets and the Java client are stand-ins |

A look-up ends a stalled shard's outage, since a batch blocks on it. The session has [one copy or two](declared-sessions.md), and is never dialled. [Spreads](spreads-across-nodes.md) have a play of their own.

## What the model leaves out

The cluster has no sign of these, and the manual says so.

- Reports that are made after a Logout and then discarded.
- Reports that are destroyed before any is saved to check the numbering by.
- A venue that keeps nothing is checked only after its next report, and one that has answered no probe only at the end.

That was too much: some of those cases do leave a sign. So each seed is played a third time, by a *reckless* venue, and the first two plays are unchanged. It resets with no Logout
before any report is saved, loses its store while it is away, and is checked whether or not it has answered a probe. It still never discards what it made after a Logout. It was narrowed
for a time after seeds 6788 and 7831 failed. [That bug](bugs/store-lost-as-new-numbering-is-resent.md) is fixed, and the model is as it first was.
It found `lost-store-taken-for-new-day` and `reset-before-any-report`.

A well-behaved venue may be flagged if a Logon began a new numbering, no shard heard of it, and the next Logon was past the old numbers. That is just like two new numberings.
The test allows that for at most 1% of accounts. For the same reason, a Logon that brings a new numbering's first reports is given 2 s before the next fault.

## Runs

The first 100 seeds failed 8 times in 200 plays. The finds are in bugs/: `correction-back-is-a-repeat`, `gap-fill-forgotten-at-next-logon`, `old-numbering-taken-for-todays` and `lost-numbering-taken-up`.

Seeds 0 to 9,999, both venues, took 174 s on five threads of a busy machine, with `VenueRun` called from a small driver. No play had a wrong figure without a flag. One of the 20,000 failed:
in seed 5995 a well-behaved venue is flagged `reset-V`. A Logon on a connection that was already dead waited behind another, and was accepted after the venue had gone on elsewhere. That is [mended](bugs/waiting-logon-is-unknown.md).

With the reckless venue, a first run of 10,000 seeds failed 7 plays of 30,000: three false flags from a new rule, two lost fills, and the two above that leave no sign.
With those dealt with, `-Dvenue.seeds=10000` passed, in 682 s on four cores of a busy machine.

## Planted bugs

Each was run for 300 seeds, as in the build.

| Change | Plays that failed |
|---|---|
| A Logon does not ask for the last report again | 20 |
| The correction that comes last wins, whatever its rank | 8 |
| A GapFill over messages that a live connection lost is believed | None: the model seldom loses its store with a gap open, and a venue that keeps nothing is caught another way |
