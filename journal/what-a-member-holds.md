# A member counts for what it holds

Several bugs had one shape: a voter was counted for something that it did not have, or was counted out of something that it could still do.
One record of each member's abilities was proposed. It was not built, since each decision needs a different fact, and most of the bugs needed a way to heal as well as a truer count.

## Snapshots and the fill index

A snapshot only names the files of the fill index. Witnesses now hear of it only once the node has those files, originals included.

| Option | Verdict |
|---|---|
| Only delay the report | The witnesses keep the entries, but the nodes have installed the snapshot, and still wait for ever for its files |
| Install a snapshot only with its files | A returning node would not vote for the minutes that the copy takes, and the leader's log would move on meanwhile |
| Let a node go back to its older snapshot | It would drop entries that it has acknowledged since |
| Replay the witnesses' entries to make the files again | Chosen. It only reads, and changes no rule of voting |

`StoredEntries` lets any voter in the same term read a witness's committed entries. `Remaker` goes on with them where the node's own history breaks off, and a lagging witness copies them.
Two more rules were needed for originals, since a node serves without them:

- The first test failed because the serving node trimmed the snapshot that the replay needed. It now trims no history while it may have to make originals, unless its disk runs short.
- A node that has given up on some originals counts as whole. So one that may still make them tells no peer that it lacks them, or two that gave up would let the witnesses trim under its replay.

## A process that stood still

`Standstill` renews its nonce after a pause of a second. Until a partner's same boot, or a boot whose disk knows this one, echoes it, the process meets no other boot of that partner.

- Refusing only to vouch was not enough. If the dark site returned, all three elected without the saved entries, and before that the third member's answer made the old leader's reads pass as current.
- The Spin model, given a second restart and a hung boot that vouches, found that a voter which holds a promise and has made none needs the rule too.

Two cases are left. A process that was cut off and kept running sees exactly what it would if its partner had been down and come back empty. Refusing that would make every replacement during a dark
site wait for `attest`, which an operator would address by name, and so perhaps to the old process. And a partner that is restored from an image of its whole machine has a disk that looks sound.

## A process restored from a memory image

Each message but a heartbeat has the sender's count of writes, and the highest that it has heard from the recipient. The recipient checks that before it acts, so delay and reordering raise no false alarm.
Having the peer look for a falling index was rejected for that reason. The folder is set aside, not marked damaged, as a restored leader may have appended other entries under the same term and indexes.

Treating every long pause as a restart would also cover the case in which no running peer remembers. It was rejected: an image can restore the clocks too, and a pause with a site dark would stop the shard.
[Memory images](memory-images.md) has the narrower rule that was added later, and the check for a process that makes up its lost writes.

The previous release can't read the new envelope, and a witness has no version in the ledger. So each link decides for itself, by a mark in the high half of the nonce, which that release echoes unread.

## The high-water file

| Option | Verdict |
|---|---|
| Sync one page before writing the other | A second fsync, perhaps of a slower disk, before every acknowledgement |
| Do that once a second | One bad page would hide a copy from the last second, which it did not before |
| Write every note to all three pages | Chosen. Any page that can be read is current, and with none the folder counts as damaged |

The note is still not synced. After a power cut it can fall short by what the kernel had not written, and a copy from within that time passes. A file that the previous release wrote has its old third page until the first start.
