package org.shortfall.node.session;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Answer;
import org.shortfall.model.Fill;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Measures one client over loopback TLS, in front of replicas that answer at once. The argument is how many shards. */
final class SessionBench {
    private static final int BATCH = 256;
    private static final long RUN_NS = 2_000_000_000L;
    private static final List<String> ACCOUNTS = names("ACCOUNT-", 120_000);
    private static final List<String> INSTRUMENTS = names("INSTRUMENT-", 60_000);

    private final LongAdder done = new LongAdder();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<List<Fill>> batches = IntStream.range(0, 4096)
            .mapToObj(batch -> IntStream.range(0, BATCH)
                    .mapToObj(row -> fill((long) batch * BATCH + row))
                    .toList())
            .toList();

    public static void main(String[] args) throws Exception {
        ClusterFolder folder = Provisioner.create(
                Files.createTempDirectory("session-bench"),
                Topologies.local(args.length == 0 ? 1 : Integer.parseInt(args[0]), Topologies.freeBasePort(), true));
        List<InstantNode> nodes = folder.config().nodes().stream()
                .filter(node -> node.site().equals("a"))
                .map(node -> new InstantNode(folder, node))
                .toList();
        nodes.forEach(InstantNode::start);
        try (ShortfallClient client = ShortfallClient.open(
                ClientOptions.of(folder, "a", folder.adminToken()).pinnedToSite())) {
            new SessionBench().run(client);
        }
        nodes.forEach(InstantNode::stop);
    }

    private void run(ShortfallClient client) {
        List<List<String>> reads = batches.stream()
                .map(batch -> batch.stream().map(Fill::account).toList())
                .toList();
        var feed = client.feed("main");
        for (int round = 0; round < 3; round++) {
            rate("fills", i -> client.submitAll(batches.get(i), false, counter()));
            rate("fills with answers", i -> client.submitAll(batches.get(i), true, counter()));
            rate(
                    "fills, a future each",
                    i -> batches.get(i).forEach(fill -> {
                        var _ = client.submit(fill).thenRun(done::increment);
                    }));
            rate("reads", i -> client.readAll(reads.get(i), counter()));
            rate("ticks", i -> {
                long nowNs = System.currentTimeMillis() * 1_000_000 + i;
                batches.get(i).forEach(fill -> feed.tick(fill.instrument(), fill.price(), nowNs));
                done.add(BATCH);
            });
            roundTrips(client);
        }
    }

    private void rate(String what, IntConsumer sendBatch) {
        done.reset();
        long startNs = System.nanoTime();
        long startCpuNs = clientCpuNs();
        long sent = 0;
        for (; System.nanoTime() - startNs < RUN_NS; sent++) {
            sendBatch.accept((int) (sent % batches.size()));
        }
        long items = sent * BATCH;
        Waits.await(() -> done.sum() == items);
        System.out.printf(
                "%-22s %5.2f million/s, %d ns each on the client's thread%n",
                what, items * 1e3 / (System.nanoTime() - startNs), (clientCpuNs() - startCpuNs) / items);
    }

    private static long clientCpuNs() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("shortfall-client"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private void roundTrips(ShortfallClient client) {
        long[] tookNs = new long[10_000];
        Arrays.setAll(tookNs, i -> {
            long startNs = System.nanoTime();
            client.submitAndRead(fill(i)).join();
            return System.nanoTime() - startNs;
        });
        Arrays.sort(tookNs);
        System.out.printf("one fill and its answer: p50 %d us, p99 %d us%n", tookNs[5000] / 1000, tookNs[9900] / 1000);
    }

    private <T> Handler<T> counter() {
        return new Handler<>() {
            @Override
            public void onResult(int index, T result) {
                done.increment();
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                throw failure;
            }
        };
    }

    private Fill fill(long sequence) {
        long price = random.nextLong(1, 50_000) * 1_000_000;
        return new Fill(
                "venue", sequence, zipf(ACCOUNTS), "", zipf(INSTRUMENTS), random.nextInt(-999, 999), price, sequence);
    }

    private String zipf(List<String> names) {
        return names.get((int) Math.pow(names.size(), random.nextDouble()) - 1);
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    private static final class InstantNode extends FakeNode {
        private long position;

        InstantNode(ClusterFolder folder, NodeConfig config) {
            super(folder, config, new FakeShard(config.shard()), Access.only(folder.adminToken()));
            List.of(ACCOUNTS, INSTRUMENTS, List.of("venue", "")).forEach(names -> names.forEach(state::intern));
        }

        @Override
        public void submit(
                Body body, long connection, long batch, boolean isWhole, boolean withAnswers, Reply<Receipt> reply) {
            Outcome[] outcomes = new Outcome[body.inputCount()];
            Arrays.fill(outcomes, Outcome.SAVED);
            position += outcomes.length;
            AnswerRows answers = withAnswers ? answers(outcomes.length) : null;
            reply.succeed(new Receipt(position, outcomes, Map.of(), answers, System.nanoTime(), 0));
        }

        @Override
        public void read(AccountRefs accounts, Gate gate, Reply<AnswerRows> reply) {
            position++;
            reply.succeed(answers(accounts.size()));
        }

        @Override
        public void publish(FeedMessage message, Consumer<FeedOutcome> reply) {
            reply.accept(FeedOutcome.ACCEPTED);
        }

        private AnswerRows answers(int count) {
            AnswerRows answers = new AnswerRows(count);
            Answer answer = FakeShard.answer("", 12_345_678, new Tag(shard(), position, 1));
            for (int row = 0; row < count; row++) {
                answers.set(row, answer);
            }
            return answers;
        }
    }
}
