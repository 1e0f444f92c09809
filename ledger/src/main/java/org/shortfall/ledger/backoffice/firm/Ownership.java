package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.ReportsWithNoAccount;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Fork;

/**
 * Which accounts are this shard's. A {@link Fork} has two steps. First it only begins, and the state is then the same for
 * the parent and its children. Before its next body each of them drops the accounts that are not its own.
 */
public final class Ownership implements Section {
    public static final Verdict MOVED = Verdict.refused("its account has moved to another shard");

    private static final int FIRST_VERSION = 1;

    /** In a snapshot, it marks an item that names a child. */
    private static final int NO_PARENT = 0;

    /** The shard that this one was forked from, and the last position that they share, with its time. */
    public record Origin(int parent, long position, long timeNs) {}

    private final Sections state;
    private final Effects effects;
    private final int shard;
    private final BitSet others = new BitSet();
    private int accountsSorted;

    /**
     * The latest fork, or null before the first. Until then no account ever moves, so the client sessions' check is
     * enough to keep other shards' accounts out.
     */
    private volatile @Nullable Fork latest;

    private volatile int version = FIRST_VERSION;
    private volatile boolean forking;
    private volatile @Nullable Origin origin;

    /** The latest fork's children that are known to have cast no vote. */
    private volatile List<Integer> unbegun = List.of();

    /** Those whose beginning is on record. Only the snapshot uses it: a child that is in neither list counts as begun too. */
    private volatile List<Integer> begun = List.of();

    public Ownership(int shard, Sections state, Effects effects) {
        this.shard = shard;
        this.state = state;
        this.effects = effects;
    }

    /** That of the latest slot table, from the moment that its fork begins. Any thread may call this and the next two. */
    public int version() {
        return version;
    }

    /** Whether the shard holds just the accounts that this version of the table gives it. */
    public boolean isSettledAt(int tableVersion) {
        return version == tableVersion && !forking;
    }

    public @Nullable Origin origin() {
        return origin;
    }

    /** Whether a fork has begun whose children need the state as it is now. */
    public boolean awaitsChildren() {
        return forking
                && latest != null
                && latest.parent() == shard
                && !latest.children().isEmpty();
    }

    public boolean hasForked() {
        return latest != null;
    }

    /** Any thread may call this. */
    public boolean owns(String account) {
        Fork fork = latest;
        return fork == null || fork.shardOf(account) == shard;
    }

    /** The same by id, which hashes each name only once. */
    public boolean owns(int account) {
        if (latest == null) {
            return true;
        }
        for (; accountsSorted <= account; accountsSorted++) {
            others.set(accountsSorted, !owns(state.names.accounts().name(accountsSorted)));
        }
        return !others.get(account);
    }

    public void begin(Fork fork) {
        boolean isDue = state.versions.has(RuleChange.FORKS_PASS_LOST_TABLES)
                ? fork.version() > version
                : fork.version() == version + 1;
        if (state.versions.has(RuleChange.FORKS) && isDue && fork.parent() == shard) {
            take(fork, true);
            boolean isFirstTime =
                    state.versions.has(RuleChange.CHILDREN_ARE_FOUNDED_ONCE) && !state.recoveries.isOpen();
            unbegun = isFirstTime ? fork.children() : List.of();
            begun = List.of();
        } else if (fork.version() == version && isYetToBegin(fork.parent())) {
            begun = with(begun, fork.parent());
            unbegun = unbegun.stream().filter(child -> child != fork.parent()).toList();
        }
    }

    /**
     * Whether none of that child's nodes can have voted. It is false once the child's own {@link Fork} has been journaled here, and also
     * where a recovery may have lost that record. Any thread may call this.
     */
    public boolean isYetToBegin(int child) {
        return unbegun.contains(child);
    }

    private static List<Integer> with(List<Integer> children, int child) {
        return Stream.concat(children.stream(), Stream.of(child)).toList();
    }

    /** A child's beginning may be among what was lost. */
    void onRecovery() {
        unbegun = List.of();
    }

    private void take(Fork fork, boolean isUnfinished) {
        latest = fork;
        others.clear();
        accountsSorted = 0;
        forking = isUnfinished;
        version = fork.version();
    }

    /** Finishes a fork that has begun, and says whether there was one. It takes a position, as lists change there. */
    public boolean finish() {
        Fork fork = latest;
        if (!forking || fork == null) {
            return false;
        }
        if (fork.parent() != shard) {
            unbegun = List.of();
            origin = new Origin(fork.parent(), state.progress.position(), state.progress.timeNs());
            state.propagation.forkFrom(fork.parent(), state.recoveries.ids());
            state.splitAgreement.forkFrom(fork.parent());
        }
        state.exchange.onFork(fork);
        state.lookAlikes.onFork(fork);
        state.progress.nextInput();
        ReportsWithNoAccount reports = new ReportsWithNoAccount(state);
        for (int account = 0; account < state.names.accounts().size(); account++) {
            if (!owns(account) && !reports.areKeptUnder(account)) {
                drop(account);
            }
        }
        state.doubts.tellBooks();
        forking = false;
        return true;
    }

    /** Its name and its fills' identities stay, so that ids keep their meaning and repeats stay repeats. */
    private void drop(int account) {
        state.suspense.dropAllOf(account);
        state.newAccounts.stopWaiting(account);
        state.openingStages.stages.remove(account);
        state.doubts.endAllOf(account);
        state.accounts.remove(account);
        effects.removed(account);
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        Fork fork = latest;
        boolean isUnfinished = forking;
        Origin from = origin;
        if (fork != null) {
            items.add(out -> fork.writeTo(out.bool(true).bool(isUnfinished)));
        }
        if (from != null) {
            items.add(out ->
                    out.bool(false).varint(from.parent).varint(from.position).i64(from.timeNs));
        }
        for (int child : Stream.concat(unbegun.stream(), begun.stream()).toList()) {
            boolean hasBegun = begun.contains(child);
            items.add(out -> out.bool(false).varint(NO_PARENT).varint(child).bool(hasBegun));
        }
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        if (item.bool()) {
            boolean isUnfinished = item.bool();
            take((Fork) Body.read(item), isUnfinished);
            return;
        }
        int parent = (int) item.varint();
        if (parent == NO_PARENT) {
            int child = (int) item.varint();
            if (item.bool()) {
                begun = with(begun, child);
            } else {
                unbegun = with(unbegun, child);
            }
        } else {
            origin = new Origin(parent, item.varint(), item.i64());
        }
    }
}
