package org.shortfall.harness.drive;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.gateways.FillGateway;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.model.Execution;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;

/**
 * Sends a desk's fills through a gateway, and reads their accounts by the Java client once they are saved. HTTP gives a token
 * for that. FIX gives none, so the read first asks the leader how far the journal has come, as a desk would have to.
 */
final class GatewayFills implements AutoCloseable {
    private final Stage stage;
    private final FillGateway gateway;
    private final ShortfallClient client;
    private final AnswerJudge answers;
    private final Meter meter;
    private final AckJudge acks;
    private final int[] shards;
    private final CompletableFuture<Boolean> anySaved = new CompletableFuture<>();

    /** A call to the client may wait for room, which neither its own thread nor a connection's may do. */
    private final ExecutorService reader = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("reader").factory());

    GatewayFills(Stage stage, FillGateway gateway, ShortfallClient client, AnswerJudge answers) {
        this.stage = stage;
        this.gateway = gateway;
        this.client = client;
        this.answers = answers;
        meter = Meter.of(stage.schedule());
        acks = new AckJudge(stage, meter);
        WorkloadAccounts accounts = stage.workload().accounts();
        shards = IntStream.range(0, accounts.count())
                .map(account -> client.cluster().shardOf(accounts.name(account)))
                .toArray();
    }

    static List<Execution> executions(List<Trade> fills) {
        return fills.stream().map(Execution.class::cast).toList();
    }

    Meter meter() {
        return meter;
    }

    CompletableFuture<?> anySaved() {
        return anySaved;
    }

    void send(Batch batch, List<Trade> fills) {
        gateway.send(executions(fills), (duplicates, token) -> {
            long nowNs = stage.clock().nowNs();
            anySaved.complete(true);
            reader.execute(() -> onSaved(batch, duplicates, token, nowNs));
        });
    }

    private void onSaved(Batch batch, int duplicates, @Nullable Token token, long nowNs) {
        meter.timeline().count(Count.DUPLICATES, nowNs, duplicates);
        @Nullable String[] oneOfEachShard = new String[client.cluster().shardCount() + 1];
        List<String> names = batch.names(stage.workload().accounts());
        for (int index = 0; index < batch.size(); index++) {
            int shard = shards[batch.account(index)];
            acks.acknowledged(batch, index, nowNs);
            acks.noteGap(shard, batch.scheduledNs(index), nowNs);
            oneOfEachShard[shard] = names.get(index);
        }
        Handler<Optional<Answer>> handler = answers.forReads(batch);
        if (token != null) {
            client.observe(token);
            client.readAll(names, handler);
            return;
        }
        CompletableFuture<?>[] confirmed = Arrays.stream(oneOfEachShard)
                .filter(Objects::nonNull)
                .map(account ->
                        client.read(account, Consistency.CONFIRMED).thenAccept(seen -> client.observe(seen.token())))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(confirmed)
                .thenRunAsync(() -> client.readAll(names, handler), reader)
                .exceptionally(failure -> {
                    answers.giveUp(failure);
                    return null;
                });
    }

    @Override
    public void close() {
        reader.close();
    }
}
