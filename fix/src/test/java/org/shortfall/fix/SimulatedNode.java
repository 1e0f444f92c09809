package org.shortfall.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.shortfall.client.Ack;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.TradeColumns;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.fix.reports.Booker;
import org.shortfall.ledger.Applied;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Token;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Receipt;
import quickfix.ConfigError;

/** One run of a node's real drop copy, with the engine, on simulated time. Its client goes straight to the ledgers. */
final class SimulatedNode implements Scheduler {
    private static final Token TOKEN = Token.empty("simulated", 2);

    /** What outlasts a run. */
    static final class Disk extends NumbersFile {
        private Content content = new Content(1, Bookmark.NEW);

        Disk(FixSession session) {
            super(Path.of("unused"), EngineSettings.idOf(session));
        }

        @Override
        Content read() {
            return content;
        }

        @Override
        void write(Content given) {
            Bookmark all = given.bookmark();
            content = new Content(
                    given.nextOut(), new Bookmark(all.firstMissing(), all.next(), all.landmark(), all.loggedOut()));
        }
    }

    final NodeConfig config;
    final Disk disk;
    final DropCopy dropCopy;
    private final Timeline time;
    private final ClusterConfig cluster;
    private final List<LedgerShard> shards;
    private final List<Job> jobs = new ArrayList<>();
    private volatile boolean isDead;
    private boolean isWoken;
    private volatile Token seen = TOKEN;

    /** It dies after this many more inputs, perhaps part of the way through a batch. */
    private int inputsToLive = Integer.MAX_VALUE;

    private boolean losesNextOutcome;
    private boolean losesNextBatch;

    SimulatedNode(
            NodeConfig config,
            Disk disk,
            FixSession session,
            ClusterConfig cluster,
            List<LedgerShard> shards,
            Timeline time) {
        this.config = config;
        this.disk = disk;
        this.cluster = cluster;
        this.shards = shards;
        this.time = time;
        Shards way = new Shards(client(), this::send, this::send);
        try {
            dropCopy = new DropCopy(
                    session,
                    config.name(),
                    EngineSettings.accepting(List.of(session)),
                    Map.of(),
                    disk,
                    new Booker(
                            session, way.client(), new ClusterDirectory(way.client(), FirmOrder.DECIDING_SHARD, this)),
                    new Reporter(session, config.name(), way, this),
                    new FixMetrics(List.of(session)),
                    this);
        } catch (ConfigError e) {
            throw new AssertionError(e);
        }
        every(50, dropCopy.receiver()::tick);
        every(1000, new SessionStateRelay(new CopyFinder(session, way, this), way, config.shard())::tick);
    }

    boolean isDead() {
        return isDead;
    }

    void kill() {
        time.trace(config.name(), "dies");
        isDead = true;
    }

    void killAfterInputs(int count) {
        inputsToLive = count;
    }

    void loseNextOutcome() {
        losesNextOutcome = true;
    }

    /** No shard gets any of it, as when they have no room. */
    void loseNextBatch() {
        losesNextBatch = true;
        losesNextOutcome = true;
    }

    private void every(long periodMs, Runnable task) {
        time.every(periodMs, () -> {
            run(task);
            return !isDead;
        });
    }

    /** Whatever the task gives its threads to do is done a little later. */
    void run(Runnable task) {
        if (isDead) {
            return;
        }
        task.run();
        if (!isWoken && jobs.stream().anyMatch(this::isDue)) {
            isWoken = true;
            time.after(time.random.nextInt(1, 40), () -> run(this::work));
        }
    }

    private boolean isDue(Job job) {
        int at = job.name().indexOf("-shard-");
        return job.hasWork().getAsBoolean()
                && (at < 0
                        || !shard(Integer.parseInt(job.name().substring(at + "-shard-".length())))
                                .isDown());
    }

    /** A batch is settled as soon as it is sent. One shard's reports may lag behind the other's. */
    private void work() {
        isWoken = false;
        for (Job job : jobs) {
            if (isDue(job) && (!job.name().contains("-shard-") || time.chance(0.8))) {
                try {
                    job.turn().run();
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            }
        }
    }

    private LedgerShard shard(int number) {
        return shards.get(number - 1);
    }

    private CompletableFuture<Receipt> send(int number, Body body) {
        if (isDead || shard(number).isDown()) {
            return completedFuture(new Receipt(0, new Outcome[] {Outcome.SAVED}, Map.of(), null, 0, 0));
        }
        time.trace(config.name(), "tells shard", number, body);
        Applied applied = shard(number).save(body);
        return completedFuture(new Receipt(
                applied.tag().position(), applied.outcomes().toArray(Outcome[]::new), applied.reasons(), null, 0, 0));
    }

    ShortfallClient client() {
        return (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (proxy, method, args) -> switch (method.getName()) {
                    case "cluster" -> cluster;
                    case "token" -> seen;
                    case "submitAll" -> submit((List<?>) args[0]);
                    case "query" -> ask(shard((Integer) args[0]), (Query<?>) args[1]);
                    default -> InvocationHandler.invokeDefault(proxy, method, args);
                });
    }

    /** A look-up that a batch waits for ends the shard's outage, as nothing else can happen meanwhile. */
    private synchronized CompletableFuture<Seen<?>> ask(LedgerShard shard, Query<?> query) {
        if (query instanceof Query.TermsSince || query instanceof Query.InstrumentsPart) {
            shard(config.shard()).comeBack();
            return completedFuture(new Seen<>(shard.answer(query), TOKEN));
        }
        if (!(query instanceof Query.SessionCopies)) {

            shard.comeBack();
        }
        CompletableFuture<Seen<?>> answer = new CompletableFuture<>();
        shard.whenUp(() -> answer.complete(new Seen<>(shard.answer(query), TOKEN)));
        return answer;
    }

    private synchronized CompletableFuture<List<Ack>> submit(List<?> inputs) {
        if (inputs instanceof TradeColumns) {
            shard(config.shard()).comeBack();
        }
        List<Ack> acks = losesNextBatch
                ? List.of()
                : IntStream.range(0, inputs.size())
                        .mapToObj(row -> submit(inputs, row))
                        .toList();
        if (losesNextOutcome && !inputs.isEmpty()) {
            losesNextOutcome = false;
            losesNextBatch = false;
            return CompletableFuture.failedFuture(
                    new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "the outcome is lost"));
        }
        return completedFuture(acks);
    }

    private Ack submit(List<?> inputs, int row) {
        Input input = (Input) inputs.get(row);
        Ack ack = new Ack(Outcome.SAVED, "", TOKEN, null);
        for (LedgerShard shard :
                input instanceof Input.ForAccount owned ? List.of(shard(cluster.shardOf(owned.account()))) : shards) {
            if (inputsToLive-- == 0) {
                kill();
            }
            if (!isDead) {
                shard.comeBack();
                Applied applied = inputs instanceof TradeColumns rows ? shard.save(rows, row) : shard.save(input);
                seen = seen.including(applied.tag());
                ack = new Ack(applied.outcomes().getFirst(), applied.reasons().getOrDefault(0, ""), TOKEN, null);
                time.trace(config.name(), ack.outcome(), input);
            }
        }
        return ack;
    }

    @Override
    public long monotonicNs() {
        return time.nowNs();
    }

    @Override
    public long wallNs() {
        return time.nowNs();
    }

    @Override
    public void after(Duration delay, Runnable task) {
        time.after(delay.toMillis(), () -> run(task));
    }

    @Override
    public Runnable repeat(Job job) {
        jobs.add(job);
        return () -> jobs.remove(job);
    }
}
