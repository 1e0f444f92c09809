package org.shortfall.fix;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Limits;
import org.shortfall.model.SessionCopy;
import org.shortfall.protocol.service.Query;

/** Tells every shard how one session's connections stand at this node, and asks how far the session has come anywhere. */
final class Reporter implements AutoCloseable {
    /** A shard that is this much slower than another is not waited for. It hears of the connection when it is back. */
    static final Duration SHARD_PATIENCE = Duration.ofSeconds(1);

    private final String name;
    private final ShardSender sender;
    private final List<ShardLine> lines;

    Reporter(FixSession config, String node, ShardSender sender) {
        this.sender = sender;
        name = nameOf(config);
        lines = IntStream.rangeClosed(1, sender.client().cluster().shardCount())
                .mapToObj(shard -> new ShardLine(config.source(), name, node, shard, sender))
                .toList();
    }

    /** An operator types it to dismiss the session's gap. */
    static String nameOf(FixSession session) {
        String name = session.senderCompId()
                + (session.targetCompId().equals(FixSession.DEFAULT_TARGET) ? "" : ":" + session.targetCompId());
        return name.substring(0, Math.min(name.length(), Limits.MAX_NAME_LENGTH));
    }

    /** Completes when the first shard has a status, and when the last has. Neither ever fails. */
    record Told(CompletableFuture<Object> anywhere, CompletableFuture<Void> everywhere) {}

    /** It never waits. */
    Told tell(Status status) {
        CompletableFuture<?>[] saved =
                lines.stream().map(line -> line.add(status)).toArray(CompletableFuture<?>[]::new);
        return new Told(CompletableFuture.anyOf(saved), CompletableFuture.allOf(saved));
    }

    /** The newest that any shard knows of each connection. Empty if none has answered in time. */
    CompletableFuture<Optional<List<SessionCopy>>> copies(Duration patience) {
        List<CompletableFuture<List<SessionCopy>>> answers = new ArrayList<>();
        CompletableFuture<Boolean> enough = new CompletableFuture<>();
        for (int shard = 1; shard <= lines.size(); shard++) {
            answers.add(ask(shard));
            var _ = answers.getLast()
                    .thenRun(() -> enough.completeOnTimeout(true, SHARD_PATIENCE.toNanos(), NANOSECONDS));
        }
        var _ = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> enough.complete(true));
        return enough.completeOnTimeout(true, patience.toNanos(), NANOSECONDS).thenApply(_ -> merge(answers));
    }

    /** A node of an older release refuses the question, and knows of no connection. */
    private CompletableFuture<List<SessionCopy>> ask(int shard) {
        return sender.client()
                .query(shard, new Query.SessionCopies(name), Consistency.CONFIRMED)
                .thenApply(seen -> seen.value().copies())
                .exceptionallyCompose(failure -> ShardLine.isInvalid(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    private static Optional<List<SessionCopy>> merge(List<CompletableFuture<List<SessionCopy>>> answers) {
        List<List<SessionCopy>> given = answers.stream()
                .filter(answer -> answer.isDone() && !answer.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .toList();
        BinaryOperator<SessionCopy> newer = BinaryOperator.maxBy(
                comparingLong((SessionCopy copy) -> copy.latest().serial())
                        .thenComparingInt(SessionCopy::writtenOffBefore));
        Map<Long, SessionCopy> byConnection = new LinkedHashMap<>();
        given.forEach(copies ->
                copies.forEach(copy -> byConnection.merge(copy.latest().connection(), copy, newer)));
        return given.isEmpty() ? Optional.empty() : Optional.of(List.copyOf(byConnection.values()));
    }

    @Override
    public void close() {
        lines.forEach(ShardLine::close);
    }
}
