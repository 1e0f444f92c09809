# When something around a node hangs

## The problem

Other systems' public reports of outages were tried on 0.3.0. In each case the cluster stopped, or a node stayed out, while its health checks said that all was well.

| What hung | What happened | Now |
|---|---|---|
| The leader's archive | Copies ran on the snapshots' thread. No snapshot was written, the log filled, and the leader kept its office | The archive has a thread of its own |
| The reader of standard error | The sequencer froze at its next line | Lines go through a queue of 1 MiB |
| A link, at 4 Mbit/s | A snapshot never arrived | 5.6 MB came in 30 s, with 7.1 MB on the link, entries included |
| The name server | A restarted peer could not be dialled, and no log said why | Its last address is used, and a name that was never known is logged |
| Nothing, but 1,100 idle connections | The node could open no file, and stopped | Callers get a share of the limit |

## The archive

| Option | Verdict |
|---|---|
| Stop the node after a timeout, as for a failed write | One dead file server would stop all three nodes |
| Drop history that has not been archived | It breaks the archive for good, after a hiccup |
| Keep it in the data folder until it is copied | Chosen. A hang then ends as a full disk, which was already handled, and an alert fires long before |

Files are copied one at a time, as a run of the archive may overlap the folder by only one segment. An archive that is dead at a start still holds that start up, with its name as the log's last line.

The same stop could come from any snapshot that hangs. So a leader whose log is full now hands over, and is not ready. A follower with a full log is not fit to lead, so three slow nodes don't pass the office round.
One test had pinned the old behaviour, by requiring that a shard stop when only its leader took no snapshots. It now requires that of a shard in which none does.

## A snapshot's pace

The receiver asked for 4 MiB, and again for all of it after each 200 ms of silence. At 4 Mbit/s one chunk takes 260 ms, so the queue only grew. A longer fixed wait would have slowed recovery from real losses on fast links.
Both the window and the wait now follow the measured time between chunks. From 60 kB/s to 50 MB/s, the simulated link carries under 1.2 times the snapshot.

## Names and the log

A cache of our own for addresses was planned. The JDK already has one that keeps an address while look-ups fail, and one option turns it on. A logging library with an asynchronous appender was not taken: a queue under
standard error is shorter than its configuration, and also covers stack traces.

## Alerts

The rules stated no interval, so Prometheus looked once a minute, and 95 s with no leader fired nothing. They also summed over every job, so a healthy test cluster hid a dead one. The alert on a dropped FIX session looked back
an hour for a Logon, and so ended by itself. It now also counts its own firing.
