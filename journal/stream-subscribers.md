# Many subscribers, and slow ones

## The problem

Each subscriber to the HTTP stream had each answer encoded for it. And every event had to be sent within 5 s, though a list can't be resumed part of the
way through. With 10,000 flagged accounts it is 17 MB, so a subscriber at 10 Mbit/s was cut off at every attempt.

## Encoding once

The bytes can't simply be shared: an answer's age counts the time until it is sent, and past 250 ms it gains a reason. So each answer is kept as text
with a hole for its age, in two forms. The texts have a thirty-second of the heap, and past that are encoded again.

Fifty subscribers followed 10,000 accounts that crossed every 2 s, on an 8-core virtual machine. The whole node's CPU for each delivery, in three rounds:

| Release 0.3.0 | Encoded once |
|---|---|
| 15.4, 16.2 and 16.0 µs | 6.3, 5.5 and 5.6 µs |

The roofline is copying 300 bytes to a socket, about 0.3 µs. Each subscriber still has a subscription of its own to the replica, whose events are encoded and decoded for it.
Sharing that means giving the gateway a cursor and a history of its own, and was not built.

## The list

Several `list` events would break every program that takes one to replace what it knew. So it stays one event, sent in pieces of 32 KiB, each of which has
30 s. What queues behind it is late only 5 s after its end. The subscriber at 10 Mbit/s now gets it at the first attempt. The console already
counted each piece as a sign of life.

The Java client was thought safe, since its list is only 260 kB and came in parts. But a part took 100 ms at 10 Mbit/s, and 30 ms with no whole message is a silence. The
client left each site in turn, and read 50 MB in 40 s with no list. Any byte now counts. It has the list 1.1 s after it starts, or 1.9 s at 2 Mbit/s.
