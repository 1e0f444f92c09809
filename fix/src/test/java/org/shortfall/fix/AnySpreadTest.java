package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.CLUSTER;
import static org.shortfall.fix.VenueRun.SESSION;

import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.ModelTrades.Report;
import org.shortfall.fix.reports.Booker;
import org.shortfall.model.Account;
import org.shortfall.model.Method;
import org.shortfall.protocol.service.Query;

/** A seed's spreads, corrections and busts are booked again and again, and each time the node dies one input later. */
class AnySpreadTest {
    private static final long FIRST = Long.getLong("spread.first", 0);
    private static final int SEEDS = Integer.getInteger("spread.seeds", 25);
    private static final List<String> TRADERS = ACCOUNTS.subList(1, 3);

    static LongStream seeds() {
        return LongStream.range(FIRST, FIRST + SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFailoverAtAnyPointLeavesExactFiguresAndOnlyTheFlagsThatTheManualSays(long seed) {
        Timeline time = new Timeline(seed);
        ModelSpreads trades = new ModelSpreads(time, TRADERS, reportsLegs(seed));
        List<String> messages = messagesOf(trades, time, 20);
        for (int inputs = 0; ; inputs++) {
            try (Play play = new Play(new Timeline(1000 * seed + inputs), reportsLegs(seed), trades)) {
                boolean hasDied = play.book(messages, inputs);
                play.check(trades, "after a death at input %d of %s".formatted(inputs, messages));
                if (!hasDied) {
                    return;
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("moreSeeds")
    void soDoesASecondCopyThatBooksBetweenAnyTwoLookUpsOfTheFirst(long seed) {
        Timeline time = new Timeline(seed);
        ModelSpreads trades = new ModelSpreads(time, TRADERS, reportsLegs(seed));
        List<String> messages = messagesOf(trades, time, 60);
        try (Play play = new Play(time, reportsLegs(seed), trades)) {
            play.bookTwoCopies(messages);
            play.check(trades, "with two copies of " + messages);
        }
    }

    private static boolean reportsLegs(long seed) {
        return seed % 5 != 0;
    }

    static LongStream moreSeeds() {
        return LongStream.range(FIRST, FIRST + 8L * SEEDS);
    }

    private static List<String> messagesOf(ModelSpreads trades, Timeline time, int most) {
        List<Report> reports = new ArrayList<>();
        for (int count = time.random.nextInt(3, most); count > 0; count--) {
            reports.add(trades.next());
            time.pass(Duration.ofMillis(time.random.nextInt(time.chance(0.2) ? 2000 : 20)));
        }
        reports.addAll(trades.rest());
        List<String> messages = new ArrayList<>();
        for (Report report : reports) {
            String sent = ModelTrades.TIME.format(time.now());
            messages.add(RawVenue.frame(SESSION, messages.size() + 1, report.type(), sent, report.body()));
        }
        return messages;
    }

    private static final class Play implements AutoCloseable {
        private final Timeline time;
        private final List<LedgerShard> shards;

        private final FixSession session;

        Play(Timeline time, boolean reportsLegs, ModelSpreads trades) {
            session = SESSION.withReports(reportsLegs ? "both" : "summaries", null)
                    .withSpreadTag(trades.spreadTag());
            this.time = time;
            shards = List.of(new LedgerShard(1, time), new LedgerShard(2, time));
            shards.forEach(shard -> ModelTrades.INSTRUMENTS.forEach(shard::save));
            TRADERS.forEach(account -> shardOf(account).save(new Account(account, Method.RULES, BigDecimal.ZERO)));
        }

        /** The next node is sent all that was not saved, and perhaps more. The session may move on, and back. */
        boolean book(List<String> messages, int inputsToLive) {
            SimulatedNode first = start("a1");
            first.killAfterInputs(inputsToLive);
            Booker booker = bookerAt(first);
            int saved = 0;
            while (saved < messages.size() && !first.isDead()) {
                int end = bookSome(booker, messages, saved);
                saved = first.isDead() ? saved : end;
            }
            List<SimulatedNode> nodes = List.of(start("b2"), start("c1"));
            List<Booker> others = nodes.stream().map(this::bookerAt).toList();
            int at = 0;
            for (int next = time.chance(0.5) ? saved : time.random.nextInt(saved + 1); next < messages.size(); ) {
                if (time.chance(0.2)) {
                    nodes.get(at).loseNextBatch();
                }
                next = bookSome(others.get(at), messages, next);
                if (time.chance(0.3)) {
                    at = 1 - at;
                }
            }
            return first.isDead();
        }

        void bookTwoCopies(List<String> messages) {
            Booker second = bookerAt(start("b2"));
            AtomicInteger secondsNext = new AtomicInteger();
            ShortfallClient client = start("a1").client();
            ShortfallClient overtaken = (ShortfallClient) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, method, args) -> {
                        if (args != null && args.length == 3 && args[1] instanceof Query.Reported && time.chance(0.4)) {
                            secondsNext.set(bookSome(second, messages, secondsNext.get(), 12));
                        }
                        return method.invoke(client, args);
                    });
            Booker first = new Booker(session, overtaken, new ClusterDirectory(client, 1));
            for (int next = 0; next < messages.size(); ) {
                next = bookSome(first, messages, next, 16);
                while (secondsNext.get() < next && time.chance(0.8)) {
                    secondsNext.set(bookSome(second, messages, secondsNext.get(), 3));
                }
            }
            second.book(messages.subList(secondsNext.get(), messages.size())).join();
        }

        private int bookSome(Booker booker, List<String> messages, int from) {
            return bookSome(booker, messages, from, 6);
        }

        private int bookSome(Booker booker, List<String> messages, int from, int most) {
            int end = Math.min(messages.size(), from + time.random.nextInt(1, most));
            try {
                booker.book(messages.subList(from, end)).join();
                return end;
            } catch (CompletionException lost) {
                assertThat(lost).hasRootCauseMessage("the outcome is lost");
                return from;
            }
        }

        void check(ModelSpreads trades, String which) {
            for (String account : TRADERS) {
                LedgerShard shard = shardOf(account);
                if (!trades.mayFlag(account)) {
                    assertThat(shard.margin(account).reasons()).as(which).isEmpty();
                }
                if (!shard.margin(account).incomplete()) {
                    assertThat(shard.figures(account)).as(which).isEqualTo(trades.figures(account));
                }
            }
        }

        private SimulatedNode start(String name) {
            return new SimulatedNode(
                    CLUSTER.node(name), new SimulatedNode.Disk(SESSION), SESSION, CLUSTER, shards, time);
        }

        private Booker bookerAt(SimulatedNode node) {
            return new Booker(session, node.client(), new ClusterDirectory(node.client(), node.config.shard()));
        }

        private LedgerShard shardOf(String account) {
            return shards.get(CLUSTER.shardOf(account) - 1);
        }

        @Override
        public void close() {
            shards.forEach(LedgerShard::close);
        }
    }
}
