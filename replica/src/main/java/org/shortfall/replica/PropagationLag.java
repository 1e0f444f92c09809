package org.shortfall.replica;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.model.Reason;

/** What a replica makes of the word that other shards have accepted inputs which it lacks. Safe on any thread. */
public final class PropagationLag {
    private final ReplicaState progress;
    private int[] doubted = new int[0];

    public PropagationLag(ReplicaState progress) {
        this.progress = progress;
    }

    /** While it is set, the replica is not ready and can't vouch for an API token. */
    public void setAwaitsOtherShards(boolean awaits) {
        progress.setAwaitsOtherShards(awaits);
    }

    /** While it is set, every answer is stale and the replica can't vouch for an API token. */
    public void setMayLackAnything(boolean mayLack) {
        progress.setMayLackAnything(mayLack);
    }

    public void setLackedRevocations(LackedRevocations lacked) {
        progress.setLackedRevocations(lacked);
    }

    /** While it is set, every answer is stale. */
    public void setLacksMarginRules(boolean lacks) {
        progress.setLacksMarginRules(lacks);
    }

    /** From now on, every answer is stale while shard 1's notice is open and {@link #onDecidingShardHeard} is overdue. */
    public void watchDecidingShard() {
        progress.watchDecidingShard();
    }

    /** This replica has, or has flagged the holders of, every firm-wide input that shard 1 had accepted by then. */
    public void onDecidingShardHeard(long atNs) {
        progress.setDecidingShardHeardAt(atNs);
    }

    /** Whether this replica is current, and its shard knows that shard 1 is accepting no firm-wide input. */
    public boolean isNoticeClosed(long nowNs) {
        return progress.isCurrent(nowNs) && progress.isNoticeClosed();
    }

    /** From now on a replica that has been cut off runs {@code ask} as it returns, and can't vouch for an API token until it has asked. */
    public void whenBack(Runnable ask) {
        progress.whenBack(ask);
    }

    /** Call before asking the other shards, and run the result once their answers have been acted on. */
    public Runnable beginAsking() {
        return progress.beginAsking();
    }

    /** The last batch that this replica has taken from a shard. Empty while it is catching up with its own. */
    public OptionalLong taken(int origin) {
        Ledger ledger = progress.readable();
        return ledger == null
                ? OptionalLong.empty()
                : OptionalLong.of(ledger.propagation().taken(origin));
    }

    /** The same, in the history in which that shard has accepted so much. */
    public OptionalLong taken(int origin, long accepted) {
        Ledger ledger = progress.readable();
        return ledger == null
                ? OptionalLong.empty()
                : OptionalLong.of(ledger.propagation().takenTowards(origin, accepted));
    }

    /** Makes stale the answers that use these instruments, in place of those that were doubted before. */
    public synchronized void doubt(List<String> instruments) {
        Ledger ledger = progress.latest();
        if (ledger == null) {
            return;
        }
        Names names = ledger.names().instruments();
        int[] ids = instruments.stream()
                .mapToInt(names::id)
                .filter(id -> ledger.terms(id) != null)
                .toArray();
        ledger.localDoubts()
                .raise(Arrays.stream(ids)
                        .mapToObj(id -> new InstrumentReason(
                                id, Reason.of(Reason.Cause.SHARD_BEHIND).withInstrument(names.name(id))))
                        .toList());
        Set<Integer> kept = Arrays.stream(ids).boxed().collect(Collectors.toSet());
        ledger.localDoubts()
                .end(
                        Reason.Cause.SHARD_BEHIND,
                        Arrays.stream(doubted).filter(id -> !kept.contains(id)).toArray());
        doubted = ids;
    }
}
