# Eras: what tells a recovered journal from the lost one

A recovery goes on without committed entries. Raft's two axioms then fail between a disk of the lost history and the new one: the same index and term can
hold different entries, and a committed prefix need not be the leader's. A lost disk can also have the later term, and win the election after a power cut.

**Decision.** To attest a damaged disk raises the term to the seconds since 1970 (or a later second, if the clock is behind), then 11 random bits, then 20 bits of zeros. The time and the random bits are the *era*.

- No term is used twice, and a lost log loses every election to one that has an entry since the recovery.
- A follower whose log ends in another era than the leader's takes nothing until the leader confirms its last committed entry. If it can't, also because
  its log no longer reaches so far, the folder is set aside in `abandoned/`. Such a disk has no entry of this era, so no commit since has counted it.
- The era names the recovery. Each leader journals it in its first entry, and a replica answers nothing from an era that its ledger has not heard of.
- The count of epochs jumps to 10,000 times the era, so no tag is used twice.

| Also considered | Why not |
|---|---|
| Comparing the ledgers' lists of recoveries between nodes | A ledger is loaded long after its node has voted, and a lost log would still win elections |
| Adding a fixed step to the term | A second recovery from the same backup takes the same step |
| A random term | It must also be greater than the lost ones |
| Asking the leader after every election | A round trip more in each failover |
| A snapshot in place of the lost entries | The fill index and the history would keep the lost ones |
| Jumping the position too | Positions count inputs, in every file and check |

**Cost.** Terms take 8 bytes more on the wire after a recovery. A disk that held nothing lost is rebuilt all the same, if it is older than the leader's log.
What holds when a clock is wrong is in [its own note](bugs/second-recovery-on-an-earlier-clock.md).
