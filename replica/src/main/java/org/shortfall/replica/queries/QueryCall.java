package org.shortfall.replica.queries;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.answers.Answers;
import org.shortfall.replica.answers.ReadGates;
import org.shortfall.replica.room.HeapRoom;

/** One query, from the opening of its gate to its reply. Its steps run one after another, on any threads. */
final class QueryCall {
    /** In place of a result: the call goes on with this step. */
    record Next(Runnable step) {}

    /** What all of a replica's calls share. */
    record Context(Answers answers, PriceDesk desk, Clock clock, HeapRoom heap, Consumer<String> log) {
        Envelope envelope(Ledger ledger, Tag tag, boolean wasOutOfTouch, boolean wasRecovering) {
            return new Envelope(
                    tag,
                    answers.isOutOfTouch(wasOutOfTouch),
                    wasRecovering || ledger.recoveries().isOpen(),
                    answers.isShardFull());
        }

        void requireHeap(long bytes) {
            if (!heap.canLend(bytes)) {
                throw new QueryException(
                        Failure.Cause.FAILED,
                        "this node's heap has no room for the answer, which needs about " + (bytes >> 20) + " MiB");
            }
        }
    }

    private final Context context;
    final Ledger ledger;

    /** The oldest that the call may see. */
    final long position;

    final boolean unordered;
    private final boolean wasOutOfTouch;
    final Reply<Object> reply;
    private Executor executor;
    private Runnable onEnded;
    private boolean hasAwaitedLateTicks;
    private final long askedAtNs;
    private long valuedSinceNs;
    private Answers.@Nullable Aging firstAging;

    /** Whether a recovery was open at an earlier position that the call is about. */
    private boolean wasRecovering;

    /** That of the state which the result was made from, if the call knows it. */
    private @Nullable Tag readAt;

    QueryCall(Context context, ReadGates.Opening opening, Reply<Object> reply, Executor executor, Runnable onEnded) {
        this.context = context;
        askedAtNs = context.clock.monotonicNs();
        valuedSinceNs = askedAtNs;
        ledger = opening.ledger();
        position = opening.position();
        unordered = opening.unordered();
        wasOutOfTouch = context.answers.isOutOfTouch(unordered);
        this.reply = reply;
        this.executor = executor;
        this.onEnded = onEnded;
    }

    /** A list speaks for every account, so any late tick that was left to wait would make it stale. */
    void afterLateTicks(Runnable value) {
        context.desk.afterLateTicks(askedAtNs, () -> {
            valuedSinceNs = context.clock.monotonicNs();
            hasAwaitedLateTicks = true;
            firstAging = null;
            value.run();
        });
    }

    boolean shouldAwaitLateTicks() {
        return !hasAwaitedLateTicks && firstAging != null && firstAging.awaitsLateTick();
    }

    /** Runs {@code start} once the call has a turn, which it keeps until it ends. */
    void takeTurn(QueryTurns turns, String subject, Runnable start) {
        onEnded = () -> turns.end(subject);
        turns.ask(
                subject,
                start,
                () -> reply.fail(Failure.unavailable("too many such queries are already waiting at this node")));
    }

    /** Gives up the present turn, for one on another executor. */
    void changeTurn(QueryTurns turns, String subject, Executor newExecutor, Runnable start) {
        onEnded.run();
        executor = newExecutor;
        takeTurn(turns, subject, start);
    }

    private Answers.Aging aging() {
        Answers.Aging aging = context.answers.afterWait(askedAtNs, valuedSinceNs, unordered);
        firstAging = Objects.requireNonNullElse(firstAging, aging);
        return aging;
    }

    Answer answer(TaggedValuation value) {
        readAt = value.tag();
        return aging().answer(value);
    }

    void noteRecovery() {
        wasRecovering = true;
    }

    boolean wasRecovering() {
        return wasRecovering;
    }

    /** The answer has its own mark of a recovery, since it may be shown without its envelope. */
    Answer pastAnswer(TaggedValuation value) {
        return Answer.ofThePast(value.account(), value.margin(), value.tag())
                .staleFor(
                        wasRecovering
                                ? List.of(Reason.of(Reason.Cause.RECOVERED)
                                        .withDetail("shard " + value.tag().shard()))
                                : List.of());
    }

    Listing listing(Census census, int limit) {
        readAt = census.tag();
        return aging().listing(census, limit);
    }

    <T extends @Nullable Object> Consumer<T> then(Function<T, Object> work) {
        return found -> finish(() -> work.apply(found));
    }

    /** The same, for what the ledger gives on its apply thread. */
    <T> Consumer<T> fromApplyThread(Function<T, Object> work) {
        return found -> {
            readAt = ledger.reached();
            finish(() -> work.apply(found));
        };
    }

    <T> T at(T result, Function<T, Tag> tagOf) {
        readAt = tagOf.apply(result);
        return result;
    }

    /** A result with no tag of its own gets the ledger's present one, which covers whatever it was made from. */
    private void succeed(Object result) {
        long agedAtNs = firstAging == null ? askedAtNs : firstAging.agedAtNs;
        Consumer<Tag> send =
                tag -> reply.succeed(result, agedAtNs, context.envelope(ledger, tag, wasOutOfTouch, wasRecovering));
        if (readAt == null) {
            ledger.reached(send);
        } else {
            send.accept(readAt);
        }
    }

    void fail(Failure failure) {
        reply.fail(failure);
        onEnded.run();
    }

    void finish(Supplier<Object> work) {
        finishOn(executor, work);
    }

    void finishOn(Executor thread, Supplier<Object> work) {
        thread.execute(() -> {
            Runnable afterwards = onEnded;
            try {
                Object result = work.get();
                if (result instanceof Next next) {
                    afterwards = next.step;
                    return;
                }
                context.requireHeap(HeapCosts.ofSending(result));
                succeed(result);
            } catch (QueryException e) {
                refuse(
                        QueryException.isNoSuchAccount(e) && ledger.recoveries().isOpen()
                                ? Failure.unavailable(
                                        e.getMessage() + " yet, but its shard is being recovered from a loss")
                                : e.failure());
            } catch (InvalidInputException e) {
                refuse(Failure.invalid(String.valueOf(e.getMessage())));
            } catch (RuntimeException | StackOverflowError | InternalError e) {
                // The work only reads copies and files, so the replica is as sound as before.
                context.log.accept("a query failed: " + e + " at " + originOf(e));
                reply.fail(new Failure(Failure.Cause.FAILED, "this node could not answer: " + e));
            } finally {
                afterwards.run();
            }
        });
    }

    /** What a node lacks or holds against a question while it is out of touch may have changed since. */
    private void refuse(Failure failure) {
        boolean isJudgement = failure.cause() == Failure.Cause.NOT_FOUND || failure.cause() == Failure.Cause.INVALID;
        reply.fail(
                wasOutOfTouch && isJudgement
                        ? Failure.unavailable(failure.message()
                                + ", as far as this node knows, but it is out of touch with its shard's leader")
                        : failure);
    }

    private static List<StackTraceElement> originOf(Throwable fault) {
        return Stream.of(fault.getStackTrace()).limit(5).toList();
    }
}
