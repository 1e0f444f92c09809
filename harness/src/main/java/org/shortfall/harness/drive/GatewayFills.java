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
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.model.Execution;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;

/**
 * Sends a desk's fills through a gateway, and reads their accounts by the Java client once they are saved. HTTP gives a token
 * for that. FIX gives none unasked, so the read first asks the leader how far the journal has come. If answers are pushed,
 * the token only tells when they had come, and an account is read only after a stale one.
 */
final class GatewayFills implements AutoCloseable {
    private final Stage stage;
    private final FillGateway gateway;
    private final ShortfallClient client;
    private final AnswerJudge answers;
    private final @Nullable PushedAnswers pushed;
    private final Meter meter;
    private final AckJudge acks;
    private final int[] shards;
    private final CompletableFuture<Boolean> anySaved = new CompletableFuture<>();

    /** A call to the client may wait for room, which neither its own thread nor a connection's may do. */
    private final ExecutorService reader = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("reader").factory());

    GatewayFills(
            Stage stage,
            FillGateway gateway,
            ShortfallClient client,
            AnswerJudge answers,
            @Nullable PushedAnswers pushed) {
        this.pushed = pushed;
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
        if (pushed != null && token != null) {
            client.observe(token);
            IntStream.range(1, oneOfEachShard.length)
                    .filter(shard -> oneOfEachShard[shard] != null)
                    .forEach(shard -> awaitPush(pushed, batch, shard, token));
            return;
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

    private void awaitPush(PushedAnswers subscription, Batch batch, int shard, Token token) {
        var _ = subscription
                .whenDelivered(shard, token)
                .thenAcceptAsync(deliveredNs -> endWaits(subscription, batch, shard, deliveredNs), reader)
                .exceptionally(failure -> {
                    answers.giveUp(failure);
                    return null;
                });
    }

    private void endWaits(PushedAnswers subscription, Batch batch, int shard, long deliveredNs) {
        int ended = 0;
        for (int index = 0; index < batch.size(); index++) {
            int account = batch.account(index);
            long scheduledNs = batch.scheduledNs(index);
            if (shards[account] != shard) {
                continue;
            }
            PushedAnswers.Result result = subscription.resultOf(account, scheduledNs);
            if (result == PushedAnswers.Result.STALE) {
                answers.readAgain(batch, index);
                continue;
            } else if (result == PushedAnswers.Result.MISSING) {
                meter.wrongs()
                        .add("no answer was pushed for a fill of "
                                + stage.workload().accounts().name(account));
            }
            meter.time(Measure.FILL_TO_ANSWER, scheduledNs, deliveredNs);
            if (account == WorkloadAccounts.LARGEST) {
                meter.time(Measure.LARGEST_FILL_TO_ANSWER, scheduledNs, deliveredNs);
            }
            ended++;
        }
        answers.onEndedElsewhere(ended);
    }

    @Override
    public void close() {
        reader.close();
    }
}
