package org.shortfall.replica.files;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.audit.Parent;
import org.shortfall.consensus.Founding;
import org.shortfall.consensus.Sequencer;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.backoffice.firm.Ownership;
import org.shortfall.model.Movement;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.ForkFileList;
import org.shortfall.protocol.service.Lineage;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.Stages;
import org.shortfall.replica.inputs.Submissions;
import org.shortfall.replica.queries.QueryException;
import org.shortfall.storage.ForkFiles;
import org.shortfall.storage.StorageException;

/** Brings the shard to the slot table that this node has, and is the way between a forked shard and its parent. */
public final class Forks {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int PIECE_BYTES = 4 << 20;

    /** The table that forked this shard, and the shard that it was forked from. */
    public record Birth(int version, int parent) {}

    /** Explains the rest of a span from this shard's files. The first half is empty if the account was opened after the fork. */
    public interface CarryOn extends BiFunction<Query.Why, Optional<Movement>, CompletableFuture<Object>> {}

    /** Puts a query to a shard. */
    public interface OtherShards {
        /** Runs {@code onRecovery} before giving a result that is marked as lacking what a recovery lost. */
        CompletableFuture<?> ask(int shard, Query<?> query, Runnable onRecovery);
    }

    /** How far another shard has come. */
    private enum Stage {
        SILENT,
        NOT_BEGUN,
        BEGUN;

        static Stage of(NodeStatus status) {
            boolean hasAccounts = status.gauges().getOrDefault("accounts", 0L) > 0;
            return status.serving() || (hasAccounts && status.leader() != null) ? BEGUN : NOT_BEGUN;
        }
    }

    private final Sequencer sequencer;
    private final Founding founding;
    private final ReplicaState progress;
    private final Submissions submissions;
    private final ForkFiles files;
    private final Stages stages;
    private volatile @Nullable Fork wanted;
    private volatile List<Fork> tables = List.of();
    private volatile OtherShards otherShards = (shard, _, _) ->
            CompletableFuture.failedFuture(new IllegalStateException("there is no way to shard " + shard));
    private volatile BiFunction<Integer, Query<?>, Object> parentsHistory = (shard, _) -> {
        throw new StorageException("there is no way to shard " + shard);
    };
    private volatile @Nullable Birth birth;
    private volatile boolean isEmpty = true;
    private volatile int passedVersion;
    private boolean submitted;
    private long lastTryNs;
    private long lastReviewNs;

    public Forks(
            Sequencer sequencer,
            ReplicaState progress,
            Submissions submissions,
            ForkFiles files,
            Stages stages,
            long nowNs) {
        this.sequencer = sequencer;
        founding = new Founding(sequencer, stages.sequencer(), nowNs);
        this.progress = progress;
        this.submissions = submissions;
        this.files = files;
        this.stages = stages;
        lastTryNs = nowNs - RETRY_NS;
    }

    /**
     * The node has this table, and the replica answers only while its shard has the same. Safe on any thread.
     *
     * @param lineage ends with that table, after the earlier ones that are known
     * @param forkedBy null if none of them forks this shard from another
     */
    public void adopt(List<Fork> lineage, @Nullable Birth forkedBy) {
        Fork table = lineage.getLast();
        tables = lineage;
        birth = forkedBy;
        progress.setMayLackForkFiles(!table.children().isEmpty());
        progress.setSlotsVersion(table.version());
        wanted = table;
    }

    /** Safe on any thread. */
    public void reachOtherShardsBy(OtherShards ask) {
        otherShards = ask;
    }

    /** A replay of the past reads on in the parent's history through {@code read}, which blocks as its files do. Safe on any thread. */
    public void readParentsHistoryBy(BiFunction<Integer, Query<?>, Object> read) {
        parentsHistory = read;
    }

    /** Whether this is a forked shard's replica with nothing in its log. It must not begin the shard. Safe on any thread. */
    public boolean awaitsFirstState() {
        return birth != null && isEmpty;
    }

    /** Whether this replica has written that version's files by now, if it ever will. Safe on any thread. */
    public boolean isPast(int version) {
        return passedVersion >= version;
    }

    /** The node has that version's files, or no child needs them. Safe on any thread. */
    public void onFilesSeenTo(int version) {
        Fork fork = wanted;
        if (fork != null && fork.version() == version) {
            progress.setMayLackForkFiles(false);
        }
    }

    /** Whether the files for this version's children are still kept. It reads the disk. */
    public boolean keepsFilesOf(int version) {
        return files.version() == version;
    }

    /** Call once every child's node has fetched them. */
    public void dropFilesOf(int version) {
        stages.index().execute(() -> {
            if (keepsFilesOf(version)) {
                files.clear();
            }
        });
    }

    /** Any node may journal the fork. Its first copy begins it, and whichever body follows finishes it. */
    public void review(long nowNs, boolean isWritingFiles) {
        Fork fork = wanted;
        Ledger ledger = progress.latest();
        lastReviewNs = nowNs;
        isEmpty = sequencer.lastIndex() == 0;
        Birth born = birth;
        if (fork != null && born != null && born.version == fork.version()) {
            founding.review(nowNs, begins -> ask(born.parent, new Query.Founding(born.version, fork.parent(), begins)));
        }
        if (ledger != null && !isWritingFiles) {
            passedVersion = ledger.ownership().version();
        }
        if (fork == null || ledger == null || awaitsFirstState() || submitted || nowNs - lastTryNs < RETRY_NS) {
            return;
        }
        Ownership ownership = ledger.ownership();
        long era = sequencer.eraOfTerm();
        boolean knowsOfRecovery = sequencer.leader() != Sequencer.NOBODY
                && (era == 0 || ledger.recoveries().has(era));
        if (knowsOfRecovery && !ownership.isSettledAt(fork.version()) && ownership.version() <= fork.version()) {
            submitted = true;
            lastTryNs = nowNs;
            Runnable ended = () -> stages.sequencer().execute(() -> submitted = false);
            var _ = nextTable(fork, ledger)
                    .thenAccept(next -> stages.sequencer()
                            .execute(() -> next.ifPresentOrElse(
                                    table -> submissions.add(
                                            table.encode(), Reply.of(_ -> ended.run(), _ -> ended.run()), lastReviewNs),
                                    ended)));
        }
    }

    /** Answers a new shard's {@link Founding}, from a ledger that has all that was saved when it asked. */
    public void found(Query.Founding query, Ledger ledger, Reply<Object> reply) {
        Fork fork = wanted;
        if (fork == null || ledger.ownership().version() < query.version()) {
            reply.fail(Failure.unavailable("this shard has not forked yet"));
        } else if (fork.version() != query.version() || !ledger.ownership().isYetToBegin(query.child())) {
            reply.succeed(false);
        } else if (!query.begins()) {
            reply.succeed(true);
        } else {
            byte[] body = new Fork(fork.version(), query.child(), List.of(), fork.owners()).encode();
            stages.sequencer()
                    .execute(() ->
                            submissions.add(body, Reply.of(_ -> reply.succeed(false), reply::fail), lastReviewNs));
        }
    }

    /** Empty while it must wait. A fork replaces the last one's files, which after a recovery may be the only copy of its children. */
    private CompletableFuture<Optional<Fork>> nextTable(Fork last, Ledger ledger) {
        int version = ledger.ownership().version();
        boolean hasAccounts = ledger.names().accounts().size() > 0;
        List<Integer> lastChildren =
                version < last.version() && ledger.recoveries().isOpen()
                        ? tableOf(version).map(Fork::children).orElse(List.of())
                        : List.of();
        return stagesOf(lastChildren.stream()).thenCompose(children -> {
            if (!children.stream().allMatch(Stage.BEGUN::equals)) {
                return CompletableFuture.completedFuture(Optional.empty());
            } else if (last.version() <= version + 1) {
                return CompletableFuture.completedFuture(Optional.of(last));
            }
            return hasAccounts ? afterLostTables(last, version) : CompletableFuture.completedFuture(Optional.empty());
        });
    }

    /**
     * A shard that is recovered from a copy which is several tables old has accounts that it gave away long ago. It drops them
     * if their shards have them. If one of those has been lost too, it takes the tables in turn, and so forks it again.
     */
    private CompletableFuture<Optional<Fork>> afterLostTables(Fork last, int version) {
        return stagesOf(last.owners().stream()
                        .distinct()
                        .filter(shard ->
                                shard != last.parent() && !last.children().contains(shard)))
                .thenApply(others -> others.contains(Stage.NOT_BEGUN)
                        ? tableOf(version + 1)
                        : Optional.of(last).filter(_ -> !others.contains(Stage.SILENT)));
    }

    private Optional<Fork> tableOf(int version) {
        return tables.stream().filter(table -> table.version() == version).findAny();
    }

    private CompletableFuture<List<Stage>> stagesOf(Stream<Integer> shards) {
        List<CompletableFuture<Stage>> asked = shards.map(shard -> ask(shard, new Query.Status())
                        .handle((status, failure) -> failure == null ? Stage.of(status) : Stage.SILENT))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> asked.stream().map(CompletableFuture::resultNow).toList());
    }

    public void list(Query.ForkFiles query, Reply<Object> reply) {
        fromFiles(reply, () -> new ForkFileList(files.names(query.version())));
    }

    public void read(Query.ForkFile query, Reply<Object> reply) {
        fromFiles(reply, () -> files.read(query.version(), query.name(), query.offset(), PIECE_BYTES));
    }

    private void fromFiles(Reply<Object> reply, Supplier<Object> work) {
        stages.history().execute(() -> {
            try {
                reply.succeed(work.get());
            } catch (StorageException e) {
                reply.fail(new Failure(Failure.Cause.NOT_FOUND, String.valueOf(e.getMessage())));
            }
        });
    }

    /** A child has no history from before its fork, so the parent answers for those positions. Says whether it will.
     *
     * @param carryOn takes an explanation from the fork to the end of its span
     * @param onRecovery runs before the reply, if a recovery was open in a part of the answer
     */
    public boolean passesToParent(
            Query<?> query, Ledger ledger, CarryOn carryOn, Runnable onRecovery, Reply<Object> reply) {
        Ownership.Origin origin = ledger.ownership().origin();
        CompletableFuture<?> passed = origin == null ? null : pass(query, origin, ledger, carryOn, onRecovery);
        if (origin == null || passed == null) {
            return false;
        }
        // A time's position is known only if the next one is shared too.
        CompletableFuture<?> checked = passed.handle(
                        (result, _) -> result instanceof Tag tag ? tag.position() + 1 : lastPositionOf(query))
                .thenCompose(needed -> ask(origin.parent(), new Query.Recoveries())
                        .thenAccept(parents -> requireShared(origin, ledger, needed, parents)))
                .thenCompose(_ -> passed);
        var _ = checked.whenComplete((result, failure) -> {
            if (failure == null) {
                reply.succeed(result);
            } else {
                reply.fail(new Failure(
                        QueryException.causeOf(failure),
                        "that position is from before this shard was forked from shard %d, which says: %s"
                                .formatted(
                                        origin.parent(),
                                        Objects.requireNonNullElse(failure.getCause(), failure)
                                                .getMessage())));
            }
        });
        return true;
    }

    /** Ask the parent for its lineage after it has answered, so that no recovery can come between. */
    private static void requireShared(Ownership.Origin origin, Ledger ledger, long position, Lineage parents) {
        long shared = parents.lastSharedWith(ledger.recoveries().lineage());
        if (Math.min(position, origin.position()) > shared) {
            throw new StorageException(
                    "a recovery of shard %d lost positions %d to %d, which were this shard's past too"
                            .formatted(origin.parent(), shared + 1, origin.position()));
        }
    }

    /** Null for a shard that was not forked from another. */
    public @Nullable Parent parentOf(Ledger ledger) {
        Ownership.Origin origin = ledger.ownership().origin();
        return origin == null
                ? null
                : new Parent(origin.position(), query -> {
                    try {
                        byte[] postings = query.resultType().cast(parentsHistory.apply(origin.parent(), query));
                        requireShared(origin, ledger, query.position(), (Lineage)
                                parentsHistory.apply(origin.parent(), new Query.Recoveries()));
                        return postings;
                    } catch (CompletionException e) {
                        throw new QueryException(
                                QueryException.causeOf(e),
                                "the cut-off is from before this shard was forked from shard %d, which says: %s"
                                        .formatted(
                                                origin.parent(),
                                                Objects.requireNonNullElse(e.getCause(), e)
                                                        .getMessage()));
                    }
                });
    }

    /** A span across the fork is asked in two halves. Null if the query is all about this shard's own history. */
    private @Nullable CompletableFuture<?> pass(
            Query<?> query, Ownership.Origin origin, Ledger ledger, CarryOn carryOn, Runnable onRecovery) {
        int shard = ledger.applied().shard();
        long fork = origin.position();
        int parent = origin.parent();
        return switch (query) {
            case Query.PositionAt(long timeNs) -> timeNs < origin.timeNs() ? ask(parent, query) : null;
            case Query.Why(String account, long from, long to, boolean isUncut)
            when from < fork && fork < to ->
                ask(parent, new Query.Why(account, from, fork, true), onRecovery)
                        .thenApply(Optional::of)
                        .exceptionallyCompose(failure -> QueryException.isNoSuchAccount(failure)
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(failure))
                        .thenCompose(first -> carryOn.apply(new Query.Why(account, fork, to, isUncut), first));
            case Query.ActivityOf(String account, long from, long to, int limit)
            when from < fork && fork < to ->
                joined(
                        ask(parent, new Query.ActivityOf(account, from, fork, limit), onRecovery),
                        ask(shard, new Query.ActivityOf(account, fork, to, limit), onRecovery),
                        (first, second) -> first.followedBy(second, limit));
            default -> lastPositionOf(query) <= fork ? ask(parent, query, onRecovery) : null;
        };
    }

    /** An account that was opened after the fork has no first half. */
    private static <R> CompletableFuture<R> joined(
            CompletableFuture<R> first, CompletableFuture<R> second, BinaryOperator<R> join) {
        return first.thenCombine(second, join)
                .exceptionallyCompose(failure ->
                        QueryException.isNoSuchAccount(failure) ? second : CompletableFuture.failedFuture(failure));
    }

    private <R> CompletableFuture<R> ask(int shard, Query<R> query) {
        return ask(shard, query, () -> {});
    }

    private <R> CompletableFuture<R> ask(int shard, Query<R> query, Runnable onRecovery) {
        return otherShards.ask(shard, query, onRecovery).thenApply(query.resultType()::cast);
    }

    private static long lastPositionOf(Query<?> query) {
        return switch (query) {
            case Query.AsOf asOf ->
                asOf.wanted().stream().mapToLong(AccountAt::position).max().orElse(Long.MAX_VALUE);
            case Query.Why why -> Math.max(why.from(), why.to());
            case Query.ActivityOf activity -> Math.max(activity.from(), activity.to());
            case Query.ExportAt(long position) -> position;
            case Query.WhatIf whatIf -> Objects.requireNonNullElse(whatIf.position(), Long.MAX_VALUE);
            default -> Long.MAX_VALUE;
        };
    }
}
