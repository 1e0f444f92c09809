package org.shortfall.replica.inputs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.Redefinitions;
import org.shortfall.model.Dividend;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Objections;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.queries.Queries;

/** Asks every shard about the few firm-wide inputs that one might have to turn down, before they enter the order. It also has
 * them all wait for the {@link NoticeGate}.
 */
public final class Vetting {
    /** What the shards have against each row, unless they could not all be asked. */
    private record Finding(
            Map<Integer, String> objections, @Nullable Failure failure) {}

    private static final CompletableFuture<Finding> NOTHING =
            CompletableFuture.completedFuture(new Finding(Map.of(), null));

    /** The last body of a connection that is waiting. */
    private record Turn(CompletableFuture<?> ended, boolean asksOthers) {
        /**
         * Another shard may be down, and callers share connections, so fills must not wait for one. With several shards the
         * client keeps a list's fills behind its terms.
         */
        boolean isPassedBy(Body body) {
            return asksOthers
                    && !(body instanceof Records records
                            && records.inputs().stream().anyMatch(FirmOrder::isOrdered));
        }
    }

    private final Map<Long, Turn> turns = new ConcurrentHashMap<>();
    private final Queries queries;
    private final NoticeGate notice;
    private final Executor executor;
    private volatile Function<Query.Vet, List<CompletableFuture<Objections>>> otherShards = _ -> List.of();

    /** {@code executor} admits the bodies that had to wait. */
    public Vetting(Queries queries, NoticeGate notice, Executor executor) {
        this.notice = notice;
        this.executor = executor;
        this.queries = queries;
    }

    public void reachOtherShardsBy(Function<Query.Vet, List<CompletableFuture<Objections>>> ask) {
        otherShards = ask;
    }

    /**
     * Gives {@code admit} the shards' objections by row, unless one can't be asked: at once for nearly all bodies, or else on any thread. A
     * body waits for an earlier one of its connection that is being asked about. One thread makes all of a connection's calls.
     */
    public void vet(Body body, long connection, Ledger ledger, Reply<?> reply, Consumer<Map<Integer, String>> admit) {
        CompletableFuture<Finding> finding =
                needsNotice(body, ledger) ? askWithNotice(body, ledger) : ask(body, ledger);
        Turn before = turns.get(connection);

        CompletableFuture<?> ended = (before != null && !before.isPassedBy(body)
                        ? after(before).thenCompose(_ -> finding)
                        : finding)
                .thenAccept(found -> {
                    if (found.failure != null) {
                        reply.fail(found.failure);
                    } else {
                        admit.accept(found.objections);
                    }
                });
        if (!ended.isDone()) {
            Turn turn = new Turn(ended, body instanceof Records records && records.toCarry());
            turns.put(connection, turn);
            var _ = ended.whenComplete((_, _) -> turns.remove(connection, turn));
        }
    }

    /**
     * The records that flag the holders of each instrument whose change of terms has met an objection. Such a change may be true, and
     * never reaches the journal, so only its sender would hear of it.
     */
    public static Optional<Records> disputesOf(Body body, Set<Integer> refusedRows, Ledger ledger) {
        if (refusedRows.isEmpty()
                || !(body instanceof Records records)
                || !ledger.version().has(RuleChange.REFUSED_TERMS_ARE_DISPUTED)) {
            return Optional.empty();
        }
        List<Input> disputes = refusedRows.stream()
                .sorted()
                .<Input>flatMap(row -> Stream.ofNullable(
                        Redefinitions.disputeOf(records.inputs().get(row), name -> termsOf(name, ledger))))
                .toList();
        return disputes.isEmpty()
                ? Optional.empty()
                : Optional.of(new Records(~records.requestId(), Records.UNSTAMPED, records.toCarry(), disputes));
    }

    private static @Nullable Instrument termsOf(String name, Ledger ledger) {
        return ledger.terms(ledger.names().instruments().id(name));
    }

    /** It goes by way of the executor, so that a long queue does not unwind on one stack. */
    private CompletableFuture<Boolean> after(Turn before) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        var _ = before.ended.whenComplete((_, _) -> executor.execute(() -> due.complete(true)));
        return due;
    }

    private static boolean needsNotice(Body body, Ledger ledger) {
        return body instanceof Records records
                && (records.toCarry() || ledger.ownership().hasForked())
                && ledger.version().has(RuleChange.FIRM_WIDE_INPUTS_NEED_NOTICE)
                && records.inputs().stream().anyMatch(FirmOrder::needsNotice);
    }

    /** The notice comes last, since it closes again if the shards take long to answer. */
    private CompletableFuture<Finding> askWithNotice(Body body, Ledger ledger) {
        return ask(body, ledger)
                .thenCompose(found -> found.failure != null
                        ? CompletableFuture.completedFuture(found)
                        : notice.pass()
                                .thenApply(isGiven -> isGiven ? found : new Finding(Map.of(), NoticeGate.UNHEARD)));
    }

    private CompletableFuture<Finding> ask(Body body, Ledger ledger) {
        List<Input> inputs = body instanceof Records records ? records.inputs() : List.of();
        List<Integer> doubtful = IntStream.range(0, inputs.size())
                .filter(row -> needsVetting(inputs.get(row), ledger))
                .boxed()
                .toList();
        if (doubtful.isEmpty()) {
            return NOTHING;
        }
        Query.Vet query = new Query.Vet(doubtful.stream().map(inputs::get).toList());
        CompletableFuture<Finding> finding = new CompletableFuture<>();
        queries.answer(
                query,
                Gate.CONFIRMED,
                Reply.of(
                        own -> askOthers(query, doubtful, (Objections) own, finding),
                        failure -> finding.complete(new Finding(Map.of(), failure))));
        return finding;
    }

    private void askOthers(Query.Vet query, List<Integer> rows, Objections own, CompletableFuture<Finding> finding) {
        List<CompletableFuture<Objections>> others = otherShards.apply(query);
        var _ = CompletableFuture.allOf(others.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        finding.complete(new Finding(
                                Map.of(),
                                Failure.unavailable(
                                        "every shard must be asked before this change: " + failure.getMessage())));
                        return;
                    }
                    Map<Integer, String> byRow = new HashMap<>();
                    Stream.concat(Stream.of(own), others.stream().map(CompletableFuture::resultNow))
                            .forEach(shard ->
                                    shard.reasons().forEach((asked, why) -> byRow.putIfAbsent(rows.get(asked), why)));
                    disagreement(own, others)
                            .ifPresent(why -> IntStream.range(0, rows.size())
                                    .filter(asked -> GapDismissal.endsRecovery(
                                            query.inputs().get(asked)))
                                    .forEach(asked -> byRow.put(rows.get(asked), why)));
                    finding.complete(new Finding(byRow, null));
                });
    }

    private static Optional<String> disagreement(Objections own, List<CompletableFuture<Objections>> others) {
        return Optional.ofNullable(own.state())
                .flatMap(state -> others.stream()
                        .flatMap(other -> Stream.ofNullable(other.resultNow().state()))
                        .flatMap(other -> state.objectionWith(other).stream())
                        .findFirst());
    }

    private static boolean needsVetting(Input input, Ledger ledger) {
        return input instanceof Dividend
                || (GapDismissal.endsRecovery(input) && ledger.version().has(RuleChange.RECOVERIES_END_IN_AGREEMENT))
                || Redefinitions.changedBy(input, name -> termsOf(name, ledger), (_, stated) -> stated) != null;
    }
}
