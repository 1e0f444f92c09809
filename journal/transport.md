# Transport between nodes

**Chosen:** several TCP connections ("lanes") to each peer, under mutual TLS, with copies on a short link and XOR parity
on a long one. It beat one TCP connection (commit `d77af9b`) and QUIC (commit `6ac60c0`).

## The problem

A commit waits for one metro round trip, or for a far one when a metro site is dark, and a leader is suspected after
about 40 ms of silence. The links lose 0.1% of packets. At 8 MB/s and a 1,500-byte MTU that is six losses a second, and
in one ordered stream each holds up all that follows it for a round trip. On the far link that is a fifth of the time,
and longer than a leader is trusted.

## Method

`LinkBench` (in `transport`'s tests) on three 4-core VMs, Linux 7.3, JDK 25 with ZGC, TLS on. A sends 3,000 messages a
second, 8 MB/s, to both B (2 ms, jitter 0.5) and C (35 ms, jitter 3), and times small acknowledgements from each
message's scheduled moment. Heartbeats go every 5 ms; "silence" is the longest gap between them, either way. Runs last
10 or 12 s after warm-up, one run a row, and times are in ms. "UDP" is the same traffic as bare datagrams with losses
ignored, which no reliable transport can beat.

The VMs' traffic passes through tunnels that use their cores, and the two MTUs ran on different VMs. Runs differ: the
metro p50 of one design moved between 1.9 and 3.0. A difference of a millisecond here ranks nothing.

## The candidates

1. **One TCP connection** for bulk messages and one for urgent ones.
2. **QUIC** (Netty on quiche, 1,450-byte packets, 1 ms acknowledgement delay), with a bulk and an urgent stream. Built
   only as far as the benchmark needs: no redial, no push-back.
3. **Lanes.** Segments take the lanes in turn. A parity follows each group of segments on the next lane, and what is
   overdue on a lane is sent again on another. A copy is the parity of a group of one, so one mechanism serves both.

Aeron was not built: its encryption is commercial. Nor was our own protocol on UDP, which would need its own congestion
control and its own use of a cipher.

### MTU 1,500, 0.1% loss

| | Metro p50 / p99 / p99.9 / max | Far p50 / p99 / p99.9 / max | Far silence | Far bytes | Cores at A |
|---|---|---|---|---|---|
| UDP | 1.8 / 3.8 / 5.6 / 8.3 | 36.7 / 38.7 / 40 / 42 | | | |
| TCP, CUBIC | 1.9 / 5.0 / 6.8 / 8.8 | can't keep up: under 2 MB/s | 53 | | 0.43 |
| TCP, BBR | 2.4 / 94 / 146 / 151 | 37.8 / 203 / 285 / 295 | 52 | | 0.46 |
| QUIC, BBR | 1.7 / 3.6 / 5.1 / 6.4 | 37.0 / 73 / 75 / 77 | 43 | 1.05x | 0.52 |
| QUIC, CUBIC | 1.7 / 4.8 / 17 / 21 | 37.5 / 82 / 112 / 118 | 63 | 1.08x | 0.53 |
| 16 lanes, BBR, no parity or copies | 1.9 / 6.8 / 8.5 / 12 | 37.6 / 88 / 125 / 136 | 40 | 1.10x | 0.48 |
| 4 lanes, BBR | 1.8 / 3.2 / 6.0 / 11 | 37.2 / 84 / 88 / 96 | 16 | 1.51x | 0.49 |
| 16 lanes, BBR | 1.9 / 3.4 / 5.4 / 8.9 | 37.5 / 74 / 90 / 93 | 13 | 1.45x | 0.51 |
| the same, an earlier run | 3.0 / 6.5 / 8.6 / 11 | 38.4 / 66 / 89 / 92 | 11 | | 0.64 |
| 32 lanes, BBR | 1.9 / 3.7 / 6.4 / 8.5 | 37.7 / 72 / 86 / 90 | 12 | 1.46x | 0.58 |
| 64 lanes, BBR | 1.9 / 4.0 / 8.7 / 12 | 37.9 / 49 / 75 / 87 | 23 | 1.47x | 0.57 |
| 16 lanes, CUBIC | 2.8 / 7.0 / 9.7 / 12 | 38.7 / 59 / 73 / 78 | 18 | | 0.66 |
| 32 lanes, CUBIC | 1.8 / 4.2 / 16 / 27 | 37.2 / 50 / 66 / 73 | 15 | 1.45x | 0.57 |
| 64 lanes, CUBIC | 1.9 / 4.6 / 11 / 18 | 37.2 / 44 / 76 / 88 | 20 | 1.47x | 0.57 |
| 16 lanes, BBR, far link copied | 1.9 / 3.7 / 5.7 / 8.0 | 37.3 / 56 / 72 / 76 | 29 | 2.16x | 0.56 |
| 32 lanes, CUBIC, far link copied | 1.9 / 4.0 / 6.4 / 8.7 | 37.4 / 47 / 62 / 74 | 20 | 2.16x | 0.59 |
| **Chosen, BBR** | 2.3 / 4.6 / 6.8 / 9.2 | 38.5 / 55 / 77 / 89 | 12 | | 0.70 |
| the same, the next 12 s | 2.3 / 5.3 / 9.3 / 16 | 38.4 / 64 / 88 / 96 | 19 | | 0.72 |

Far bytes are all that C received, packet headers included, over the messages' bytes. The chosen design has 6 urgent
lanes, and one bulk lane for each 0.6 ms of round trip, from 6 to 64.

### MTU 60,000, 0.1% loss

| | Metro p50 / p99 / p99.9 / max | Far p50 / p99 / p99.9 / max | Far silence | Cores at A |
|---|---|---|---|---|
| UDP | 2.8 / 5.4 / 8.2 / 10 | 37.4 / 39.5 / 42 / 45 | | |
| UDP, just after the VMs started | 2.6 / 12 / 73 / 77 | 37.4 / 73 / 102 / 108 | | |
| TCP, CUBIC | 2.8 / 8.5 / 12 / 15 | 39.7 / 75 / 90 / 95 | 55 | 0.36 |
| TCP, BBR | 2.9 / 6.6 / 9.0 / 12 | 37.6 / 74 / 76 / 78 | 53 | 0.31 |
| QUIC, BBR | 2.8 / 7.0 / 9.6 / 13 | 37.9 / 75 / 86 / 95 | 47 | 0.44 |
| **Chosen, BBR** | 2.9 / 5.0 / 7.7 / 10 | 37.8 / 41 / 68 / 77 | 16 | 0.52 |
| the same, for 60 s | 3.0 / 7.4 / 41 / 91 | 37.7 / 43 / 87 / 125 | 85 | 0.45 |

In the 60 s run A's own loop once stood still for 85 ms. We did not find out why. The bare UDP program once stalled as
long, so the VM is a suspect. No transport hides such a pause from a failure detector.

A bare message from a client on A's host, through A to B, fsynced there and back, by TCP with CUBIC at the same rate,
took 3.5 / 7.6 / 16 / 25.

### Harder days (BBR)

| | TCP | QUIC | Lanes |
|---|---|---|---|
| 5% loss, MTU 1,500: p99, metro and far | 187, 173 | 23, 150 | 24, 138 |
| its silence, metro and far | 217, 133 | 13, 115 | 26, 43 |
| 5% loss, 50 small messages a second: p99, metro and far | 334, 183 | 10, 151 | 3.0, 65 |
| 50 MB/s, MTU 60,000: p99, metro and far | 75, 422 | 38, 78 | 7.0, 67 |
| 50 MB/s, MTU 1,500 (32 lanes) | 165, 309 | not run | 9.3, 88 |
| 60 MB to C, MTU 60,000: time, and silence beside it | 914, 11 | 1,345, 50 | 770, 17 |
| the same, MTU 1,500 | 1,122-1,363, 16-58 | not run | 790-922, 14-26 (32 lanes); 1,102, 43 (chosen) |

With CUBIC at MTU 1,500, 32 lanes took 1,516 ms for the 60 MB and could not carry 50 MB/s to C. A second 5% run, with
16 urgent lanes, was worse (p99 60 and 187), but A's loop paused for 46 ms in it, so it settles nothing.

After a silent partition of 1,669 ms the chosen design was heard again within 130 ms on both links, and lost nothing.

## Why lanes

On the metro link QUIC is as good, on half the bytes. The far link decides. Any design that waits for a retransmission
has a p99 of two round trips there and, worse, goes silent for over 40 ms at each lost heartbeat. Only redundancy avoids
that. Parity gets most of what copies get, for a third more bytes instead of double. The costs are those bytes, about
0.2 of a core, up to 70 sockets a peer, and about 1,000 lines that a library would have spared us. They own no socket
or clock, so seeded tests stall and break their lanes at will.

## What we got wrong

- We expected BBR to be the safe choice for one connection. At MTU 1,500 it gave the *metro* link a p99 of 94 ms, where
  CUBIC gave 5. The stalls fit BBR's probe for the least round trip, which cuts the window to four packets for 200 ms
  every 10 s; we did not confirm that by a trace.
- We expected 16 lanes with parity to fix the far p99. They gave 74, no better than QUIC. A loss stalls its whole lane,
  and two stalled lanes in one group defeat the parity. It takes so many lanes that each has only a frame or two in flight.
- We expected QUIC with CUBIC to be held to TCP's 2 MB/s on the far link. It carried the 8.
- The first lanes wrote up to 12 MiB in one turn of the loop. A 60 MB transfer then stopped the loop for 79 ms and
  silenced even the metro link for up to 134 ms: worse than plain TCP. Now a turn writes 128 KiB, and 4 MiB at most is in flight.
- Sending overdue segments again is no help to p99 by itself (6.8 on the metro link, against TCP's 5.0). It is kept
  because it bounds the worst case and is what makes a lane replaceable.

## As built

Two peers hold 12 to 70 TCP connections, more for a longer round trip, so that a lost packet delays little else. On
loopback they hold two.

| | |
|---|---|
| Extra bytes, round trip under 10 ms | a second copy of small messages, and a quarter to a half more for large ones |
| Extra bytes, longer round trip | about a third more |
| Extra bytes while the round trip shows a queue | none |
| In flight to one peer | 4 MiB at most, which is about 110 MB/s at 35 ms |
| Largest message | 16 MiB |
| A peer is given up, and what was queued for it dropped | after 3 s of silence |
| Clients of one node | 4,096, each on one connection |

## Left open

- At MTU 1,500 the far p99 is still 15 to 25 ms over the floor. Two parities for each group might close that.
- A client has one plain connection. That is right within a site; a client that has failed over to another site gets the
  "TCP" rows above.
- `TCP_CONGESTION` and `TCP_RTO_MIN_US` were not tried: the first may be refused to an unprivileged process, the second
  needs a recent kernel, and the lanes need neither.
