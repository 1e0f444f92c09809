package org.shortfall.fix;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.shortfall.client.Consistency;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.SessionCopy;
import org.shortfall.protocol.service.Query;

/** Asks every shard how far one session has come, at any node. */
final class CopyFinder {
    private final String name;
    private final Shards shards;
    private final Scheduler scheduler;

    CopyFinder(FixSession config, Shards shards, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.shards = shards;
        name = config.name();
    }

    /** Each shard's answer. One that has not answered in time is empty. */
    record Copies(List<Optional<List<SessionCopy>>> byShard) {
        /** The newest that any shard knows of each connection. */
        List<SessionCopy> newest() {
            BinaryOperator<SessionCopy> newer = BinaryOperator.maxBy(
                    comparingLong((SessionCopy copy) -> copy.latest().serial())
                            .thenComparingInt(SessionCopy::writtenOffBefore)
                            .thenComparing(copy -> !copy.latest().isSecondHand()));
            Map<Long, SessionCopy> byConnection = new LinkedHashMap<>();
            byShard.stream()
                    .flatMap(Optional::stream)
                    .flatMap(List::stream)
                    .forEach(copy -> byConnection.merge(copy.latest().connection(), copy, newer));
            return List.copyOf(byConnection.values());
        }

        boolean lacksAShard() {
            return byShard.stream().anyMatch(Optional::isEmpty);
        }

        /** If not, the connection's Logon had not been answered when the shards were asked. */
        boolean mayHave(long connection) {
            return lacksAShard()
                    || newest().stream().anyMatch(copy -> copy.latest().connection() == connection);
        }

        /** Whether it is open, and only some shards list it as its own node told of it. The others may take a later one for the oldest. */
        boolean isOpenAndPartlyKnown(long connection) {
            long told = byShard.stream()
                    .flatMap(Optional::stream)
                    .flatMap(List::stream)
                    .filter(copy -> copy.latest().connection() == connection
                            && !copy.latest().isSecondHand())
                    .count();
            return told > 0
                    && told < byShard.size()
                    && newest().stream()
                            .anyMatch(copy -> copy.isOpen() && copy.latest().connection() == connection);
        }

        /** Whether every shard knows where the sequence began, and so can judge a break in the sequence. */
        boolean allKeepOrigins() {
            return byShard.stream()
                    .allMatch(answer -> answer.orElse(List.of()).stream()
                            .anyMatch(copy -> copy.latest().bookmark().origin() != null));
        }

        boolean isKnownEverywhere(long connection) {
            return byShard.stream()
                    .allMatch(answer -> answer.orElse(List.of()).stream()
                            .anyMatch(copy -> copy.latest().connection() == connection));
        }
    }

    /** Empty if no shard has answered in time. */
    CompletableFuture<Optional<Copies>> copies(Duration patience) {
        List<CompletableFuture<List<SessionCopy>>> answers = new ArrayList<>();
        CompletableFuture<Boolean> enough = new CompletableFuture<>();
        for (int shard = 1; shard <= shards.client().cluster().shardCount(); shard++) {
            answers.add(ask(shard));
            var _ = answers.getLast()
                    .thenRun(() -> scheduler.after(Reporter.SHARD_PATIENCE, () -> enough.complete(true)));
        }
        var _ = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> enough.complete(true));
        scheduler.after(patience, () -> enough.complete(true));
        return enough.thenApply(_ -> merge(answers));
    }

    private CompletableFuture<List<SessionCopy>> ask(int shard) {
        return shards.client()
                .query(shard, new Query.SessionCopies(name), Consistency.CONFIRMED)
                .thenApply(seen -> seen.value().copies());
    }

    private static Optional<Copies> merge(List<CompletableFuture<List<SessionCopy>>> answers) {
        List<Optional<List<SessionCopy>>> given = answers.stream()
                .map(answer -> Optional.of(answer)
                        .filter(each -> each.isDone() && !each.isCompletedExceptionally())
                        .map(CompletableFuture::join))
                .toList();
        return given.stream().allMatch(Optional::isEmpty) ? Optional.empty() : Optional.of(new Copies(given));
    }
}
