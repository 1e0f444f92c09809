package org.shortfall.replica.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.audit.Audit;
import org.shortfall.audit.KeptReplay;
import org.shortfall.audit.LentThreads;
import org.shortfall.audit.NotRecordedException;
import org.shortfall.audit.Parent;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.ledger.backoffice.statements.LaterPostings;
import org.shortfall.model.Activity;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Movement;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.files.FoundDamage;
import org.shortfall.replica.room.ShardRoom;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.StorageException;

/** Questions about earlier positions, answered by replaying the node's files. Such answers are always stale. */
public final class PastQueries {
    private static final long KEPT_FOR_NS = TimeUnit.MINUTES.toNanos(10);

    private final Supplier<Audit> files;
    private final ShardRoom room;
    private final FoundDamage damage;
    private final Clock clock;
    private final KeptReplay kept;
    private volatile long askedAtNs;

    public PastQueries(Supplier<Audit> files, ShardRoom room, FoundDamage damage, Clock clock) {
        this.damage = damage;
        this.files = files;
        this.room = room;
        this.clock = clock;
        kept = new KeptReplay(room.heap()::hasRoomForCaches);
    }

    /** Call it often, on any thread. It frees what the last replay left, once that is old or the heap needs the room. */
    public void review() {
        if (clock.monotonicNs() - askedAtNs > KEPT_FOR_NS || !room.heap().hasRoomForCaches()) {
            kept.drop();
        }
    }

    Listing asOf(Query.AsOf query, QueryCall call) {
        Tag applied = call.ledger.applied();
        query.wanted().forEach(wanted -> requireReached(wanted.position(), applied));
        List<@Nullable TaggedValuation> values = replay(call, audit -> audit.asOf(query.wanted()));
        List<Answer> answers = new ArrayList<>();
        for (AccountAt wanted : query.wanted()) {
            TaggedValuation value = values.get(answers.size());
            if (value == null) {
                throw QueryException.noSuchAccount(wanted.account() + " at position " + wanted.position());
            }
            answers.add(call.pastAnswer(value));
        }
        return listing(applied, answers);
    }

    Listing export(long position, LentThreads lentThreads, QueryCall call) {
        Tag applied = call.ledger.applied();
        requireReached(position, applied);
        Census census = replay(call, audit -> audit.recompute(position, lentThreads));
        return listing(
                census.tag(), census.accounts().stream().map(call::pastAnswer).toList());
    }

    private static Listing listing(Tag tag, List<Answer> answers) {
        return Listing.of(
                tag,
                answers,
                answers.size(),
                Answer.UNKNOWN_AGE,
                Reason.summary(answers.stream().flatMap(answer -> answer.reasons().stream())));
    }

    /** A caller's clock may be a little ahead of the node's. */
    Tag positionAt(long timeNs, long nowNs, Ledger ledger) {
        Tag applied = ledger.applied();
        if (timeNs == Long.MAX_VALUE) {
            return applied;
        } else if (timeNs > Math.max(nowNs, applied.timeNs()) + TimeUnit.MINUTES.toNanos(1)) {
            throw new InvalidInputException(Times.format(timeNs) + " is in the future");
        }
        Tag last = timeNs >= applied.timeNs() ? applied : replay(audit -> audit.positionAt(timeNs, ledger.stepsBack()));
        if (timeNs > last.timeNs() && ledger.recoveries().lineage().breaksOffAt(last.position())) {
            throw new QueryException(
                    Failure.Cause.NOT_FOUND,
                    "a recovery lost what shard %d had at %s. The last position that it kept is %d, of %s"
                            .formatted(
                                    last.shard(), Times.format(timeNs), last.position(), Times.format(last.timeNs())));
        }
        return last;
    }

    Activity activity(Query.ActivityOf query, QueryCall call) {
        Tag applied = call.ledger.applied();
        requireReached(query.from(), applied);
        requireReached(query.to(), applied);
        return replay(
                        call,
                        audit -> Optional.ofNullable(
                                audit.activity(query.account(), query.from(), query.to(), query.limit())))
                .orElseThrow(() -> QueryException.noSuchAccount(query.account() + " at position " + query.to()));
    }

    Movement why(Query.Why query, @Nullable Movement earlier, QueryCall call) {
        Tag applied = call.ledger.applied();
        requireReached(query.from(), applied);
        requireReached(query.to(), applied);
        return replay(
                        call,
                        audit ->
                                Optional.ofNullable(audit.whyUncut(query.account(), query.from(), query.to(), earlier)))
                .map(whole -> query.isUncut() ? whole : whole.withLargestMovers())
                .orElseThrow(() -> QueryException.noSuchAccount(query.account() + " at position " + query.to()));
    }

    Forecast whatIf(Query.WhatIf query, long position, QueryCall call) {
        Tag applied = call.ledger.applied();
        requireReached(position, applied);
        AccountCopy copy = replay(call, audit -> Optional.ofNullable(audit.copy(query.account(), position)))
                .orElse(null);
        return Forecasts.of(query, copy, call::pastAnswer);
    }

    /** The position has only just been applied, so the files may show it as committed only on a second reading. */
    LaterPostings gather(Supplier<LaterPostings> empty, long position, @Nullable Parent parent) {

        try {
            return replay(audit -> audit.gather(empty.get(), position, parent));
        } catch (QueryException e) {
            if (e.failure().cause() != Failure.Cause.UNAVAILABLE) {
                throw e;
            }
            return replay(audit -> audit.gather(empty.get(), position, parent));
        }
    }

    /** Where the files are too short or the node has no room for a replay, the accounts stay marked instead. */
    FrozenHoldings.Replays mergerReplays(@Nullable Parent parent) {
        return (accounts, cutOffNs, mergers, position) -> {
            try {
                return replay(audit -> audit.acrossMergers(accounts, cutOffNs, mergers, position, parent));
            } catch (QueryException _) {
                return List.of();
            }
        };
    }

    byte[] gatherForChild(Query.PostingsAfter query, @Nullable Parent parent) {
        return replay(audit -> audit.gatherForChild(query, parent));
    }

    private static void requireReached(long position, Tag applied) {
        if (position < 0 || position > applied.position()) {
            throw new QueryException(
                    Failure.Cause.NOT_FOUND,
                    "shard " + applied.shard() + " has no position " + position + ": it has reached "
                            + applied.position());
        }
    }

    /** A replay holds a second copy of the state but for its accounts, so it is stopped before it uses up the node's room. */
    private void requireRoom(BooleanSupplier diskAllows) {
        boolean heapAllows = room.heap().canKeepLending();
        if (!heapAllows || !diskAllows.getAsBoolean()) {
            throw new QueryException(
                    Failure.Cause.FAILED,
                    "this node's %s has no room for a replay; run 'shortfall recompute --position' on its files"
                            .formatted(heapAllows ? "disk" : "heap"));
        }
    }

    private <T> T replay(QueryCall call, Function<Audit, T> question) {
        return replay(audit -> question.apply(audit.whenRecovering(call::noteRecovery)));
    }

    private <T> T replay(Function<Audit, T> question) {
        askedAtNs = clock.monotonicNs();
        BooleanSupplier diskAllows = room.disk().lend();
        try {
            return question.apply(files.get().keeping(kept).withCheckpoint(() -> requireRoom(diskAllows)));
        } catch (NotRecordedException e) {
            throw new QueryException(Failure.Cause.UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (DamagedFileException e) {
            damage.onFound(e);
            throw new QueryException(Failure.Cause.UNAVAILABLE, e.getMessage() + ": ask another site");
        } catch (StorageException e) {
            if (e.isMissingFile()) {
                throw new QueryException(
                        Failure.Cause.UNAVAILABLE, "this node dropped some history as it was being read");
            }
            throw new QueryException(Failure.Cause.NOT_FOUND, String.valueOf(e.getMessage()));
        }
    }
}
