package org.shortfall.cli;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.shortfall.client.Consistency;
import org.shortfall.client.Past;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command reads from a running cluster. Each method connects, and asks one question. */
final class ReadOptions {
    @Mixin
    private ClientOption client = new ClientOption();

    @Option(
            names = "--stale-ok",
            description = "If a leader or a whole shard can't be reached, take what can be had, marked stale.")
    private boolean staleOk;

    <R> Seen<R> ask(BiFunction<ShortfallClient, Consistency, CompletableFuture<Seen<R>>> question) {
        try (ShortfallClient cluster = client.connect()) {
            return question.apply(cluster, staleOk ? Consistency.STALE_OK : Consistency.CONFIRMED)
                    .join();
        } catch (CompletionException e) {
            if (!staleOk
                    && e.getCause() instanceof ShortfallException failure
                    && failure.reason() == Reason.UNAVAILABLE) {
                throw new ShortfallException(
                        Reason.UNAVAILABLE, failure.getMessage() + ". --stale-ok asks whichever nodes are running");
            }
            throw e;
        }
    }

    <R> List<R> askEveryShard(Query<R> query) {
        return ask((cluster, consistency) -> cluster.queryEveryShard(query, consistency))
                .value();
    }

    <R> Seen<R> askAbout(String account, Query<R> query) {
        return ask((cluster, consistency) ->
                cluster.query(cluster.cluster().shardOf(Limits.name("the account", account)), query, consistency));
    }

    <R> Seen<R> askPast(Function<Past, CompletableFuture<Seen<R>>> question) {
        return ask((cluster, consistency) -> question.apply(cluster.past(consistency)));
    }
}
