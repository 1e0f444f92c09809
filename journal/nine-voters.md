# Nine voters for a shard

With three members, one dead metro machine moves every commit to the far link, and a dark site followed by a crash stops the shard. Nine voters, a replica and two journal-only witnesses at each site, avoid both.
[The manual](../docs/witnesses.md) says how to run them.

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
Reads, trimming, snapshots, eras, attesting a disk, `Founding` and the conversion are not modelled, and nor is fencing. [Simulations](#how-it-was-tested) cover them.
The model's override covers a whole site, as the product's does.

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

## What building it changed

| Part | Where |
|---|---|
| Floors, boot lists and elections | `SiteVoting`, `Election.voteAmongNine` |
| Fencing; the override | `FencingOfNine`; `Attestations` |
| Read proofs | `LeaderProofs`, `Leadership.proveOffice` |
| Relay and commit inference | `SiteRelay`, `SiteNotice`, `SiteAck`. Each follower keeps its own `Progress`, so the usual repair covers a dead relay |
| The site pair | `SitePair`, `SiteMode`. An entry with an empty payload carries the mode, and so does a snapshot's file name |
| Trimming | `ReplicaSnapshots`, `Sequencer.laterLogStart`, `Following.takeOffer` |
| The witness; the conversion | `Witness`, `WitnessNode`; `WitnessSeeding` |

### Fencing

With three members, any number that a peer gave a boot is a fence, because every boot hears both peers. Among nine a boot hears five of eight. A dark site may have numbered boots that died, and
would then tell their successor that it had been replaced.

| Option | Verdict |
|---|---|
| A large step when a boot settles, as a voucher takes among three | A boot can take the step, tell only the dark site, and die. Its successor reaches the same number or a lower one |
| Each acknowledgement carries the sender's fences | Safe, but it adds bytes to every entry and is not needed: see below |
| Two rounds. Five peers sync a number, and only then does it become a fence, which five peers sync before they report their terms | Chosen. It adds two syncs to a start |

A leader counts acknowledgements by itself, so it must know the fence too. A replaced process can do harm only if its successor has voted as a verified voter. The leader that verified the successor knows of it.
An earlier leader can no longer find four followers. A later one was elected by a voter that had stored the fence. So it is enough that votes carry the fences.

A boot that a pair of sites vouches for has only four peers' word. Its fence reaches the third site by the greetings that also end the pair. That is no proof: it would fail if all those greetings were lost while entries got through.

### A witness's log

The first witness kept its log in memory, with a replica's limit of 512 MiB. A witness trims only to a snapshot that two sites have. So with a site dark and one more replica lost, which is the case that nine voters are for, the shard would have stopped after about 75 s at the peak.

| Option | Verdict |
|---|---|
| Trim to the one replica's snapshot | Saved fills would then be at one site |
| Trim only the memory, and keep the disk's copy for an operator | Safe, but a lost third replica would need a tool that nobody had ever run |
| Map the payloads from a second file | It writes every byte twice |
| Keep 16 bytes of each old entry in memory, and read the journal when a leading witness must send it | Chosen. The batch is simply a message that is late |

### Other flaws in the first design

- **A witness handed over only to a replica that was serving.** No replica's answers become fresh while a witness leads. Any verified replica with the whole log now relieves it.
- **The best-ranked voter drew votes although it could reach only three others,** so nobody was elected, in 20 runs of 20. A voter now stands only while it is in touch with an electorate.
  It can still draw votes in vain if some of those peers hear fewer than five voters themselves.
- **A recovery from one backup made five empty voters verified,** and they elected an empty log if the restored replica paused. An attested witness now votes as if it had its replica's log.
- **A witness could take its log's start from a history that a recovery had given up.** Reports of snapshots now hold within one era.
- **An empty witness could wait for ever for a second snapshot,** if the next checkpoint needed its own vote. It now asks the replicas for one.
- **With all three replicas' disks slow, quick witnesses made each leader take its own for the slow one** and give way. A leader now compares its disk with the other replicas'.
- **A relayed entry skipped the check for a replaced leader.**
- **A vote that arrived just after the election was ignored,** which cost its sender a round trip. In simulation, using it took the 95th percentile of the gap at C from 132 to 97 ms.

## What nine voters cost

In simulated time, with 0.1% loss, when the leader's site goes dark (`NineVotersTest`). Each is the median, 95th percentile and worst of 200 runs, in ms.

| | Three | Nine |
|---|---|---|
| Gap at B | 121, 122, 126 | 130, 132, 132 |
| Gap at C | 85, 87, 91 | 95, 97, 98 |
| Oldest proof of being current at a surviving replica | 160, 165, 203 | 177, 188, 216 |
| Far-link bytes in a second with no fault, for 667 entries of 10 KB | 6.72 MB | 6.91 MB |

The extra 9 ms are the wait for the dark site's witnesses, which can't be told from slow ones until they have missed a greeting.

On real processes, `prototypes/nine-voters-cost.py` runs the benchmark's peak on one machine of 32 cores, with all nine voters on one disk. Each row is one run.

| | Fill p50 and p99 at B, ms | At C | Gap at B, ms | Far link, MB/s | Cores of the leader; of each other node; of each witness |
|---|---|---|---|---|---|
| Nine, no fault | 21, 74 | 59, 133 | | 6.9 | 5.3; 4.5; 0.32 |
| The same, another run | 22, 90 | 61, 139 | | 7.0 | 5.4; 4.8; 0.32 |
| Nine, the leader's replica killed | 17, 145 | 54, 283 | 150 | 7.1 | 5.9; 5.2 |
| Nine, the leader's site dark | 50, 319 | 53, 272 | 151 | 5.0 | |
| Three, no fault, on a disturbed host | 25, 92 | 62, 344 | | 7.0 | 5.4; 4.8 |
| The same run, the leader's replica killed | 55, 285 | 57, 252 | 210 | 7.0 | 5.6; 5.1 |

The run of three was of the same commit as the killed replica among nine. At a commit of the same hour, which had other changes to the workers, the peak had a fill p50 of 13 ms and a p99 of 36 ms, and B used 5.0 cores.
Their far link carried 6 to 7 MB/s, and an earlier run with a dark site had a gap of 139 ms. So nine may add up to 9 ms to the median here, where nine journals share one disk. They add about two cores a shard.
A witness takes 230 MiB, and the leader's sequencer thread goes from 35% of a core to 56%.
One more run of the killed replica ended with no report. Its build had a known crash in touching the heap, and the run was repeated after that was fixed.

With one HTTP client at B that sends 20 fills at a time, on four cores, killing A's replica took the median wait from 16 to 45 ms with three voters, and from 12 to 7 ms with nine, where B then leads.
When the leader's site went dark, that client's longest wait in five trials was 129 to 335 ms with three voters (median 161), and 129 to 180 ms with nine (median 152). The host was busy.

A site that catches up gets its entries three times over the far link, as its voters' streams are relayed only once they are level.

## How it was tested

| Check | What ran | Result |
|---|---|---|
| `NineVotersSimulationTest`: the sequencer alone, with old and empty disks and replaced machines that wake up | 200 seeds, and 2,400 new ones | Passed |
| `RandomFaultsTest` with nine: the shipped replica and witness | 325 seeds, and 1,040 new ones | Passed |
| `shortfall check --witnesses`, on four cores | Two runs of 12 faults each | One held every promise. The other's only complaint was the checker's own bug: it did not expect the note on a price that is five minutes old |
| `record.py --witnesses`, on four cores | 10 faults, and 17 with TLS | Every check held |
| `WitnessesIT` | A conversion, the loss of two sites, and a reshard | Passed |

`simulator/planted/nine-*` has six bugs. Random faults catch four. A witness that trims early and one that acknowledges before it syncs are caught by scripted runs; the second survived 250 random seeds.
`shortfall check` was given two of the six, and caught both. With fencing taken out, `NineVotersSimulationTest` fails.
