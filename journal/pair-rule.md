# A pair while a site is dark

## The problem

Under [the restart rule](restart-rule.md) a node that starts must hear from both peers, because its disk may be an old copy.
With C dark, a plain reboot of B therefore stopped the shard until an operator attested. Dark hours are what the product is for.

A can't simply verify B. While A was cut off, B's earlier boot may have saved fills with C. If B then comes back on an old
disk, A and B hold exactly what they would hold had B merely rebooted. So something must be given up: **either A and B may go on
after B's restart, or B and C may go on without A, but not both.** A rule can only choose between them in advance.

## Options

| Option | Verdict |
|---|---|
| A token left with the peer at a planned stop | Does nothing for a crash |
| The survivors journal a lock, which is lifted once the third has caught up | Not built. It needs a new kind of entry, a place in snapshots, and rules for a lock that is half committed or half lifted. The third can't stand in during all of its catching up |
| A promise stored in each survivor's hard state | Not built. It would also heal both survivors restarting at once, since one of the two disks is current. But a lost partner's disk would go on saying "I am in every majority" for ever, and the operator would have to vouch that it is destroyed |
| A promise that expires after some minutes | Would heal the loss of a partner too. Safety would rest on clocks, which a suspended machine breaks, and a slower reboot would wait |
| Take a closed connection as proof that the partner has stopped | A firewall closes connections too |
| A promise held in the partner's memory | Chosen |

The others were weighed by argument. Memory is the one place that no backup brings back, and the rule already relies on that.
No stored format changed.

## The rule

1. When both survivors have missed the third for 10 s, each promises the other to form no majority without it. It is then
   bound: it votes only for its partner, follows nobody else, and as leader commits nothing that the partner lacks. Nor does it
   tell the third what is durable, from which that could infer a commit.
2. A promise names the end of its maker's log, which must be in the current term. The partner holds it once its own log has got
   that far. From then on the holder is in every majority.
3. The holder vouches for its partner's next boot. That boot takes the holder's term as its floor, and is bound from birth. The two
   may elect by themselves, and the holder wins, because it is warm, unless the other's log has a later term.
4. A promise is withdrawn as soon as the third is heard, and binds until the holder confirms that, or restarts. A holder keeps
   the promise that it has, if the third offers another.
5. A node that is stopping lets go unasked. If the third is away, it promises at once, and its promise is **final**: that boot is never
   freed, and wins no election. Its partner is then free, and vouches for any boot of the third until it meets the stopped one's next.
6. An operator may attest that a partner has stopped, with the same effect.

Waiting for the third to catch up before step 4 would gain nothing: once all three can talk, the restart rule heals by itself.
The third does not call itself ready until both have said that the pair is over.

## What it costs

If one of the pair crashes and the third then returns, the shard waits for the lost one, with any disk, or for an operator.
Before, it went on if the third had only been cut off. Two tests of elections relied on that, and now stop their leader gracefully.

The 10 s divides two risks: a crash and restart before it waits for the third, and after it the third can't stand in. It was 500 ms at first.
A pause of 0.7 s at C and then the loss of A stopped the shard, where it now costs 0.1 to 0.2 s. Pauses are far more common than a crash in an
outage's first seconds, and step 5 covers a planned restart in them. The random tests keep 500 ms, so that their short runs meet pairs.

A mark in the machine's memory, which a reboot clears, could let a restarted process vouch for its own disk. It was not built: it would add a
second rule and remove nothing, as a reboot still needs the pair. It also [turned out to be unsafe](bugs/waits-with-two-sites-running.md).

An operator who attests now also vouches that an unreachable partner has stopped. Being wrong about that loses nothing by itself,
because the override ends the term and step 3 yields to a later one. It takes an old or empty disk afterwards as well.

## The model

Promises are made and released at any moment, between any two nodes. All of these hold, exhaustively, with 2 terms and 2 entries
unless it says otherwise:

| Promises | Restarts | Pledges | Operator | Final promises | States | In `check` |
|---|---|---|---|---|---|---|
| 0 | any number | yes | yes | no | 27.5M | yes |
| 0, with 3 terms and 1 entry | 2 | yes | no | no | 15.8M | yes |
| 1 | 2 | no | yes | no | 6.4M | yes |
| 2 | 1 | no | yes | no | 1.8M | yes |
| 1 | 2 | no | no | yes | 7.0M | yes |
| 1 | any number | no | yes | yes | 153M | no |
| 1 | 2 | yes | yes | yes | 32M | no |
| 2 | 2 | no | no | yes | 45M | no |
| 1, with 3 terms and 1 entry | 2 | no | no | yes | 50M | no |

`check` catches fourteen planted bugs in this rule, beside the ten in the restart rule. The searches outside it kept a hash of each
state in place of the state, so they could have missed one, with a tiny probability.

Spin found two faults in steps 5 and 6. In both, the survivor vouches for a new boot of the third, which never meets the lost partner, so
nothing makes that partner forget what the third's earlier boot told it.

- The partner's *next* boot kept a vote, or word of a durable entry. The first mend was to vouch only for the third's present boot. But a site
  that is dark has often lost power, so SIGTERM's release then did nothing when it was needed. Now a boot is given neither until it knows its
  floor. It has met the survivor by then, which ends the vouching.
- The partner's *stopping* boot won an election with such a vote, once the survivor had restarted with an old disk. I had argued that its
  promise made this safe, and was wrong. Hence "wins no election".

## The Java

The simulation of the core now fails as soon as a voter vouches while it lacks a committed entry, which finds a bug long before an old
disk would. Of 15 bugs planted in the Java, random runs and the first scenarios caught 9. The other six need one particular delayed
message or order, and `BoundVoterTest` and `PairTest` now script them.

The scenarios found two faults of progress that no safety check could:

- A site that returned and heard one peer before the other took the second for dark, and bound itself to the first. A promise now
  needs both to miss the third.
- A boot that had just been vouched for waited its own time before it agreed to a pair, so its partner could not restart meanwhile.
- A third that came and went while one of the pair was down left its own promise with the survivor, in place of the partner's. Nobody then
  vouched for the partner. This one was found on real processes.

30,000 further seeds of the core's random faults passed, 10,000 of its restarts in the dark, and 6,500 of the whole replica's random faults.

## How long it takes

Three local processes behind a delaying proxy, with a tiny book, on a busy shared machine. Each survivor was killed as leader and as follower,
with its own disk, an old copy, a damaged one and an empty one, with C dark and with A dark: 16 runs.

| | From the process's start to an acknowledgement | Of which after its link was up | To ready |
|---|---|---|---|
| With the start-up cache, load average near 60 | 1.3 to 1.5 s | 0.10 to 0.25 s | 1.8 to 2.1 s |
| Without it, load average up to 140 | 2.4 to 12.5 s | not measured | 3.4 to 14.8 s |

So the wait is the JVM's start. A real book adds the time to read the journal, and for an empty disk to fetch a snapshot.

## A ready node must be able to stand in

Once, on a busy machine, a node that had rebuilt and was ready did not stand in for 3.6 s when another site was cut off. I could not
reproduce it. The longest gap in acknowledgements was 0.21 s in 14 tries on release 0.1.0, and 0.5 s in 15 tries under the history
checker. The simulator shows none over 250 ms.

Reading found one way for it to happen. With three sites up, commits don't wait for the slowest disk, so a node whose disk had stalled
stayed ready. A rebuilt node is the likeliest to stall, as it is still creating its journal's files. Such a node is now not ready.
That this was the cause is a guess.
