package org.shortfall.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.shortfall.client.Consistency;
import org.shortfall.client.Past;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a command reads from a running cluster. Each method connects, and asks one question. */
final class ReadOptions {
    @Mixin
    private ClientOption client = new ClientOption();

    @Option(
            names = "--stale-ok",
            description = "If a leader or a whole shard can't be reached, take what can be had, marked stale.")
    private boolean staleOk;

    /** A text past this is of so many accounts that a second try would be as slow. */
    private static final int SHORT_TEXT_CHARS = 64 << 10;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    interface Question<R> extends BiFunction<ShortfallClient, Consistency, CompletableFuture<Seen<R>>> {}

    <R> Seen<R> ask(Question<R> question) {
        try (ShortfallClient cluster = client.connect()) {
            return ask(cluster, question);
        }
    }

    /** For output that is too long to hold, whose printer ages each row itself. Closing the client first would age them all. */
    <R> void stream(Question<R> question, Consumer<Seen<R>> print) {
        try (ShortfallClient cluster = client.connect()) {
            print.accept(ask(cluster, question));
            command.commandLine().getOut().flush();
        }
    }

    /**
     * Prints an answer with the ages that it has once its text is made. A new process is slow to make its first text, so
     * if that alone has made the answer stale, the question is asked again.
     */
    <R> void print(Question<R> question, Predicate<R> isStale, Consumer<Seen<R>> print) {
        try (ShortfallClient cluster = client.connect()) {
            Seen<R> seen = ask(cluster, question);
            String text = seen.written(aged -> textOf(aged, print));
            if (text.length() <= SHORT_TEXT_CHARS
                    && !isStale.test(seen.value())
                    && isStale.test(seen.now().value())) {
                text = ask(cluster, question).written(aged -> textOf(aged, print));
            }
            command.commandLine().getOut().append(text).flush();
        }
    }

    /** Says why a reply that holds no answers is stale, if it is. */
    static void printIfStale(Seen<?> seen, PrintWriter out) {
        seen.staleReasons().forEach(reason -> out.println("STALE: " + reason.message() + "."));
    }

    private <R> String textOf(Seen<R> seen, Consumer<Seen<R>> print) {
        PrintWriter out = command.commandLine().getOut();
        StringWriter text = new StringWriter();
        command.commandLine().setOut(new PrintWriter(text));
        try {
            print.accept(seen);
        } finally {
            command.commandLine().setOut(out);
        }
        return text.toString();
    }

    private <R> Seen<R> ask(ShortfallClient cluster, Question<R> question) {
        try {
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

    static <R> Question<R> about(String account, Query<R> query) {
        return (cluster, consistency) ->
                cluster.query(cluster.cluster().shardOf(Limits.name("the account", account)), query, consistency);
    }

    <R> Seen<R> askPast(Function<Past, CompletableFuture<Seen<R>>> question) {
        return ask((cluster, consistency) -> question.apply(cluster.past(consistency)));
    }
}
