# A review of the bugs that were judged to have no fix

One reader (a model) judged these unfixable. A second model, which had written none of the code, attacked each argument by reading, and measured the last one.
Each argument says that an ordinary day gives the same inputs, so each attack looks for a fact that it overlooks. That worked for [a replaced machine](bugs/cut-off-machine-vouches-for-an-empty-disk.md), and for none of these.
The tests are expected to fail, and the scripts are in `faults/`.

| Bug | The argument | The attack, and why it fails | Shown by |
|---|---|---|---|
| Two machines are restored from whole images | [A power cut leaves the same bytes](bugs/old-copy-on-a-new-machine.md) | A client's token may be past the journal's end. But no client need return, and a mistaken token would then mark a whole shard. The time since the last entry fits a long power cut too | `OldCopyTest` |
| Two sites are destroyed, disks lie, or an attestation is false | No remaining machine has the bytes | Saving at all three sites would keep them, but then one dark site stops the shard | `RecoveryTest`, for the two sites |
| A number is reused with equal figures and time | It matches a resend | The batch or connection differs. But so does that of a resend after a sender's restart, which must be quiet "at any later time" | `TrustedSendersTest` |
| A small misprint is trusted | [A true move is the same tick](bugs/small-misprint-trusted.md) | The other sites' copies have the same vendor's misprint. Recent fills and option prices disagree with it, but also with the first tick of a true move, when the answer matters most | `UnclearTermsTest` |
| One trade comes under two sources and ids | [An order split between two venues sends the same](bugs/what-a-drop-copy-cannot-show.md) | An id of the trade itself would tell, but numbered fills have none. Equal times finer than a microsecond would be a sign, but one gateway may stamp both halves of a split order alike | `BookerTest` |
| A copy of a feed skips a tick with no gap | [A quiet instrument sends the same](bugs/what-a-site-has-not-heard.md) | Adding a relay's time to every age covers it only while a peer that has the tick is in touch, and takes that time from every failover's margin | `FaultyFeedsTest` |
| A false declaration, or bad memory | The input or figure looks true | Nothing else states a declared fact. Hashes could be compared more often, but each takes a snapshot, and the answers before it are still wrong. Only a second site's check of each answer ends it, and a cut-off site has none | `TrustedSendersTest`, for a declaration |
| A cut-off node serves a revoked token for 20 s | [Every outage is the same silence](bugs/revoked-token-reads-when-cut-off.md) | The 20 s is a choice, not a necessity. But each second taken from it is also taken from a valid token's stale reads, and it shows nothing that the token could not read before the cut | `GrantTest` |
| A shard waits with two sites running | [The same bytes can lack a saved fill](bugs/waits-with-two-sites-running.md) | `NAME.high-water` shows that a restarted node's disk is current, unless the whole machine is an image. Trusting it would let one such image lose fills, where it now takes two | `restart_before_the_pair`, `lost_partner_stops_shard`, `two_restarted_sites_wait` |
| A shard waits for a lost file, an attestation or heap | Going on would book twice, begin twice or break the order | Going on without the file [gave two figures for one tag](prototypes/give-up-a-date.patch). But `status` said only that it was fetching. It now names the remedy, and the runbook has the steps | `TextIdentitiesIT`, `ShardRoomTest` |
| Some resends and exercises flag a sound account | Each is also the input of a wrong figure | That holds for resends. An exercise's flag is the design's: the apply thread would have to wait for a worker at each exercise. That was not tried | `SoundAccountsTest`, for the exercise |
| A reply's age omits its way back, a read with no token goes back, and a cut-off site is fresh for 250 ms | [A node can't know these](bugs/what-a-node-cannot-know-of-its-caller.md) | The third can be narrowed, at the cost below | Three scripts in `clients/` |

## Holding a read after three missed heartbeats

[The prototype](prototypes/hold-reads-after-silence.patch) holds a read with a token while no other site has been heard for 24 ms. It goes by any peer, so that a failover holds none.
These are all four runs of `bench --seconds 20`, in order, with the nodes and their load on three cores of a busy machine.

| Holds | Stale answers | Median read at a, b and c, in ms | 99th percentile |
|---|---|---|---|
| No | 2.0% | 26, 27, 24 | 362, 174, 169 |
| Yes | 12.9% | 33, 34, 34 | 946, 815, 942 |
| No | 4.6% | 25, 23, 23 | 313, 281, 256 |
| Yes, in a run marked `disturbed` | 4.0% | 29, 27, 25 | 330, 210, 342 |

Reads were slower in both pairs. The stale share is too noisy to show a harm or to rule one out, and no quiet machine was tried. It was not kept: a node that was itself short of a core takes that for silence, and a
read that it holds can turn stale while it waits. The answers that it would hold back are right, and their prices are as fresh as they say.
