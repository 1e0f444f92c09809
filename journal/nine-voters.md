# Nine voters for a shard

With three members, one dead metro machine moves every commit to the far link, and a dark site followed by a crash stops the shard. Nine voters, a replica and two journal-only witnesses at each site, avoid both.
They are not offered yet. `Quorum` and the model are in the product, and so are the rules.

## The two designs

Design (1) is a fixed list of voters: a replica and journal-only witnesses at each site. Design (2) has six members and moves a
silent voter's seat to a spare. Build (1), at 3+3+3 only, with three corrections. As first proposed:

1. **It is unsafe.** A member votes, restarts on an old disk, and recovers from the leader and four others. The candidate, which
   was not among them, still holds the vote. Votes must list the boots that their voters have met.
2. **It can't finish a cold start.** Only the winner is verified, so nobody finds a verified majority to recover from.
3. **It is worse than today** when one site is dark and another loses power briefly. It needs a pair rule for sites.

Don't offer 2+2+1. One dead witness and a dark metro site can stop it.

## The protocol

A majority is five. We assume that all old or empty disks are at one site until they are verified, so replace disks one site at a
time. A machine holds at most one member of a shard. Three-member shards keep today's rules and `Partnership` unchanged.

**Verification.** A new boot knows its term floor once it has heard five other members, each either verified or at another site.
A member with a standing pledge does not count. The leader's barrier then verifies it, as today. With three members this is today's rule.

**Elections.** Voters must know their floors. They elect if five remain after striking out the unverified voters of any one
site. Known damaged disks may come from one site only. So five verified voters elect, and a cold start takes any eight. The
winner is verified. Each vote lists the boots that its voter has met, and votes count together only if they name each other's boots.

**A witness with the longest log** wins and hands over at once, as a replaying replica does today. It is never `willing`, so it
loses ties, and it takes no inputs.

**Commit.** An entry needs five verified copies. A read's proof needs five verified answers. The leader steps down unless a majority, verified
or not, answers it.

**Relay.** The leader sends each other site one copy, to its replica, which forwards it before syncing. This also keeps
witnesses from getting ahead of their replica. Other messages go directly. If the relay is silent for 41 ms, the leader
resends through that site's next member.

**Learning of commits.** Witnesses also acknowledge to their own replica, and `Notice` reports the verified copies at the leader's site. A
follower adds the two sites' copies, if the mode below counts them, so it needs no extra far round trip. The read index must cover all that notices have
reported. Read proofs need the same treatment: a replica polls its witnesses before it asks the leader.

**Trimming.** A witness drops entries only when replicas at two sites have durable snapshots past them, and waits for the third while
it has room. An empty witness starts no later than that point, so replicas keep their logs back to it. A full one stops
acknowledging. A replica that is behind a leading witness's log fetches a snapshot from another replica.

**The site pair.** The journal holds a mode, which takes effect when it is appended:

| Mode | Commits and elections count | Vouching |
|---|---|---|
| `OPEN` | All nine | No |
| `RESTRICTED` | Five of the six at two named sites | No |
| `PAIRED` | The same | Yes |

- When fewer than two of a site's members have been in touch for 10 s, the leader goes from `OPEN` through `RESTRICTED` to `PAIRED`. When two
  are heard, it goes back the same way. Each step waits until the previous one, and an entry of the leader's own term, are committed.
- Under `PAIRED`, any two verified members of the six overlap every quorum. Two that report the same `PAIRED` entry give a new boot
  its floor. Five voters that include two such members elect.
- A vote echoes the candidate's latest mode entry, and is void if that has changed. Snapshots and trimmed logs must keep the mode.
- If a paired site is destroyed, the operator turns it off and attests a verified member at the other. That member discards its votes,
  counts all nine, and appends `OPEN` first. The lost site may return only after that commits, and only with empty disks: with
  its own disks, a laxer draft of the model elected two leaders.

Every quorum is still a majority of the same nine.

**From three members to nine.**

1. Stop all three nodes.
2. At each site, copy the replica's journal, with its term and any mark of damage, to the two witnesses.
3. Install the new member list. The handshake carries its hash, so processes with different lists never talk.
4. Start all nine, as a cold start.

This is safe because every entry and term that was on two disks of three is now on six of nine. An old disk becomes one old site, and no
process that takes two for a majority is left. Empty witnesses would not do: damaged disks at three sites elect nobody.

**Replacing a member.** Turn the old machine off, and start the same name with an empty folder. This stays manual, but the shard
serves meanwhile. Two processes under one name remain unsafe.

## Model checking

`consensus/spec/nine-voters/check` runs the model. CI runs the planted bugs and the smaller searches, and `long-runs.txt` lists the rest. It checks that no term has two leaders and no leader lacks a
committed entry, with old and empty disks and any delay or loss. The last term holds only an election.

No violation was found within these bounds. A block is a group of voters that take each step together. The larger
exhaustive searches allow one candidate at a time.

- **Exhaustive, two terms:** 2+2+1, and 3+3+3 in five blocks, with one entry and two restarts (86 and 96 million states).
- **Exhaustive, the pair:** three to five blocks, with one restart (up to 63 million). The override: three blocks, two restarts (12 million).
- **Random, nine independent voters:** 40 million short runs, with up to five terms and 99 restarts.

All 17 planted bugs are caught. Fifteen lose a committed entry, and two elect two leaders.

The random search once missed a violation in two million runs, so it is no proof.
Reads, trimming, snapshots, eras, attesting a disk, `Founding` and the conversion were not modelled.

## Failure sequences

`prototypes/nine-voters-sequences.py` plays all 75,984 sequences of up to three events over nine machines, with three spacings. It applies the rules, not
the Java. *Metro* and *far* are commit latencies. *Pause* ends when the node is back. *Operator* means waiting for an
override, a replacement or the dark site. A1 is a replica and A2 a witness. Events are over 10 s apart unless stated.

| Sequence | Today | (1) 2+2+1 | (1) 3+3+3 | (2) | 3+3+3 with pair |
|---|---|---|---|---|---|
| A1 lost | far | metro | metro | metro | metro |
| A dark, B1 crashes | pause | **operator** | far | far | far |
| The same, within a second | operator | operator | far | operator | far |
| A2 lost, B dark | far | **operator** | far | far | far |
| C dark, B power-cycled | pause | **operator** | **operator** | **operator** | pause |
| C dark, A2 lost, B1 crashes | pause | **operator** | **operator** | **operator** | pause |
| C dark, B dark, C returns | operator | far | far | far | operator |
| A2 and B2 lost | metro | **far** | **far** | **far** | **far** |
| A2 and C2 lost, B dark or power-cycled | far | **operator** | **operator** | **operator** | **operator** |
| *All sequences:* metro | 29,288 | 40,016 | 28,832 | 40,244 | 28,852 |
| far | 25,144 | 16,904 | 32,440 | 22,840 | 32,480 |
| pause | 7,596 | 4,572 | 5,448 | 2,564 | 7,470 |
| operator | 12,528 | 13,064 | 7,836 | 8,908 | 5,754 |
| Stops, and is worse than today: two events | | 46 | 6 | 22 | 0 |
| Three events | | 6,030 | 4,674 | 3,138 | 3,612 |

Bold is worse than today. Another 1,428 sequences end with two sites dark. Counts are not probabilities. The (1) columns include the first two corrections.

**The recommended design can still be worse than today,** because more machines can fail. Two dead metro witnesses move
commits to the far link. Two dead members and the failure of another site stop the shard. So repair a dead witness as promptly as a replica.

Design (2) has fewer machines, so it pauses less and stays at metro latency more often. But it is exposed until each swap completes, and it
needs the boot lists and a site pair too, on top of membership change. Its safety was not checked.

## The state of the work

The `consensus` module runs nine voters. No real process has run them yet.

| Part | Where |
|---|---|
| Floors, boot lists, elections and the override | `SiteVoting`, `Election.voteAmongNine`. A floor counts a separate `FloorReport`, which a voter with a pledge does not send |
| Read proofs | `LeaderProofs`, `Leadership.proveOffice`, `SitePoll` |
| Relay and commit inference | `SiteRelay`, `SiteNotice`, `SiteAck`. Each follower keeps its own `Progress`, so the usual repair covers a dead relay |
| The site pair | `SitePair`, `SiteMode`. An entry with an empty payload carries the mode, and so does `Snapshot` |
| A witness's rules | `ReplicaSnapshots`, `Sequencer.laterLogStart`, `Following.takeOffer`. A witness stores a replica's `Snapshot` description with no file |

A hand-over among nine is an ordinary election, since the leader's one vote elects nobody. A voter waits up to 24 ms for the pre-votes of peers that it still hears, and repeats its own after it has voted.

These figures are from `NineVotersTest`, in simulated time, with 0.1% loss. The leader's site goes dark. Each is the median, 95th percentile and worst of 200 runs, in ms.

| | Three | Nine |
|---|---|---|
| Gap at B | 121, 122, 126 | 131, 132, 168 |
| Gap at C | 85, 87, 91 | 97, 132, 138 |
| Oldest proof of being current at a surviving replica | 160, 165, 203 | 181, 185, 201 |
| The same, before replicas polled their witnesses | | 216, 222, 271 |
| Far-link bytes in a second with no fault, for 667 entries of 10 KB | 6.72 MB | 6.87 MB |

CPU has not been measured. `NineVotersSimulationTest` passed 2,000 new seeds of random faults, with old and empty disks at any one site. `NineVotersRulesTest` scripts each rule, and caught each of 14 bugs that I planted in the Java
before the witnesses' rules and the polls were added. Thirteen were the model's. Its `FLOOR_ONE_SHORT`, `NO_BARRIER`, `STRIKE_ONE_DISK` and `OVERRIDDEN_SITE_RUNS` were not planted.

### What is left, in order

1. **Fencing is off among nine,** so a replaced machine that wakes up can vote again. A boot settles with five peers, and a sixth may have given a dead boot a higher number. `Fencing.VOUCHED_STEP` solves the same problem for a pair. `Fences` also stores exactly three members.
2. **Attesting a disk, eras and `Founding`** have not been run with nine. `voteAmongNine` lacks the rule of `Candidate.loneClaimant`. The override has scripted tests only, and the attested voter wins only if no voter that it needs has a longer log.
3. **The witness process.** Its log is still in memory. Its host must pull and discard committed entries, and store what `laterLogStart` and `installSnapshot` give it. An empty witness waits while only one replica has a snapshot at the leader's base.
4. **A replica must store the mode with each snapshot** (`Sequencer.modeAt`). `SnapshotId` and `SnapshotTransfers.describe` lack it.
5. `PeerRouter`, `PeerLinks`, `PeerMesh` and `MemberVersions` assume three members. `VoterStatus` explains its waits in terms of three, and `mayRestart` wants all eight peers in touch.
6. The conversion, `init`, `up`, `status`, the alerts, the whole simulator and `shortfall check`.
