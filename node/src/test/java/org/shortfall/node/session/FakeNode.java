package org.shortfall.node.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Answer;
import org.shortfall.model.Scope;
import org.shortfall.model.Version;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.protocol.service.StreamSink;
import org.shortfall.transport.ClientPort;
import org.shortfall.transport.NetworkLoop;

/** Real sessions on a real port, in front of a replica that a test controls. */
class FakeNode implements ShardService {
    record Follower(OptionalLong afterEpoch, StreamSink sink, CompletableFuture<Boolean> cancelled) {}

    final FakeShard state;
    final List<Gate> gates = new CopyOnWriteArrayList<>();
    final List<String> literalsRead = Collections.synchronizedList(new ArrayList<>());
    final AtomicInteger pings = new AtomicInteger();
    final AtomicInteger inputsTaken = new AtomicInteger();
    final Queue<Integer> batchSizes = new LinkedBlockingQueue<>();
    final BlockingQueue<Follower> followers = new LinkedBlockingQueue<>();
    final BlockingQueue<Runnable> heldReplies = new LinkedBlockingQueue<>();
    final Map<String, Long> marks = new ConcurrentHashMap<>();
    final AtomicInteger declines = new AtomicInteger();
    final AtomicInteger images = new AtomicInteger();
    final AtomicInteger refusals = new AtomicInteger();
    volatile long watermarkNs;

    volatile boolean refusesTicks;
    volatile boolean lacksHistory;
    volatile boolean serving = true;
    volatile boolean declining;
    volatile boolean declinesOnce;
    volatile boolean holding;
    volatile Version readsUpTo = Version.CURRENT;

    /** A held reply is aged as it is released, like one that waited for a leader, and not as it was made. */
    volatile boolean agesOnRelease;

    private final ClusterFolder folder;
    private final NodeConfig config;
    private final Access access;
    private CompletableFuture<Boolean> awake = CompletableFuture.completedFuture(true);
    private long nextFeedSequence = -1;
    private NetworkLoop loop;
    private ClientPort port;

    FakeNode(ClusterFolder folder, NodeConfig config, FakeShard state, Access access) {
        this.folder = folder;
        this.config = config;
        this.state = state;
        this.access = access;
    }

    /** Starts with no prices, as a restarted node does. */
    void start() {
        losePrices();
        loop = new NetworkLoop(config.name());
        port = ClientPort.listen(folder, config, List.of(loop), new Sessions(folder.config(), config, this, access));
    }

    synchronized void losePrices() {
        marks.clear();
        watermarkNs = 0;
        nextFeedSequence = -1;
    }

    void stop() {
        if (port != null) {
            wake();
            port.close();
            loop.close();
            port = null;
        }
    }

    /** Its sockets stay open, and nothing comes out of them. */
    void freeze() {
        CompletableFuture<Boolean> frozen = new CompletableFuture<>();
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        awake = woken;
        loop.execute(() -> {
            frozen.complete(true);
            woken.join();
        });
        frozen.join();
    }

    void wake() {
        awake.complete(true);
    }

    @Override
    public int shard() {
        return state.shard;
    }

    @Override
    public NameIds names() {
        return state;
    }

    @Override
    public int slotsVersion() {
        return 1;
    }

    @Override
    public boolean isServing() {
        pings.incrementAndGet();
        return serving;
    }

    @Override
    public void submit(
            Body body, long connection, long batch, boolean isWhole, boolean withAnswers, Reply<Receipt> reply) {
        if (body instanceof Records records && !readsUpTo.has(records.neededVersion())) {
            reply.fail(Failure.invalid("a record is malformed: Unrecognized field"));
            return;
        }
        if (declining || declinesOnce) {
            declinesOnce = false;
            declines.incrementAndGet();
            reply.fail(Failure.unavailable("no leader"));
            return;
        }
        batchSizes.add(body.inputCount());
        answer(reply, state.apply(body, withAnswers));
        inputsTaken.addAndGet(body.inputCount());
    }

    @Override
    public void read(AccountRefs accounts, Gate gate, Reply<AnswerRows> reply) {
        gates.add(gate);
        literalsRead.addAll(accounts.literals());
        answer(
                reply,
                AnswerRows.of(Arrays.stream(accounts.refs())
                        .mapToObj(ref -> ref < 0 ? accounts.literal(ref) : state.name(ref))
                        .map(state::answer)
                        .toArray(Answer[]::new)));
    }

    @Override
    public void readChanges(ChangePage.Wanted wanted, Scope scope, Gate gate, Reply<ChangePage> reply) {
        reply.fail(Failure.invalid("a fake node keeps no changes"));
    }

    @Override
    public void publish(FeedMessage message, Consumer<FeedOutcome> reply) {
        take(message, reply);
    }

    private synchronized void take(FeedMessage message, Consumer<FeedOutcome> reply) {
        if (refusesTicks) {
            reply.accept(FeedOutcome.refused("a tick is in the future"));
            return;
        } else if (message.image() && message.part() == 0) {
            images.incrementAndGet();
        } else if (message.sequence() != nextFeedSequence) {
            reply.accept(FeedOutcome.gap("send an image"));
            return;
        }
        FeedMessage.Ticks ticks = message.ticks();
        for (int row = 0; row < ticks.size(); row++) {
            int ref = ticks.ref(row);
            marks.put(state.name(ref < 0 ? state.intern(ticks.literal(ref)) : ref), ticks.price(row));
        }
        nextFeedSequence = message.sequence() + (message.last() ? 1 : 0);
        if (message.last()) {
            watermarkNs = message.watermarkNs();
        }
        reply.accept(FeedOutcome.ACCEPTED);
    }

    @Override
    public Runnable subscribe(OptionalLong afterEpoch, Gate gate, StreamSink sink) {
        Follower follower = new Follower(afterEpoch, sink, new CompletableFuture<>());
        followers.add(follower);
        return () -> follower.cancelled.complete(true);
    }

    @Override
    public <R> void query(Query<R> query, Gate gate, Reply<R> reply) {
        if (lacksHistory && query instanceof Query.AsOf) {
            reply.fail(Failure.notFound(config.name() + " caught up from a peer's snapshot: ask another site"));
            refusals.incrementAndGet();
            return;
        }
        Object result = switch (query) {
            case Query.Export _, Query.AsOf _ -> listing(state.everyone(), Integer.MAX_VALUE);
            case Query.Shortfalls worst ->
                listing(
                        state.everyone().stream()
                                .filter(answer -> answer.margin().inShortfall())
                                .sorted(Comparator.comparing(
                                        answer -> answer.margin().excess()))
                                .toList(),
                        worst.limit());
            case Query.Status _ -> status();
            default -> null;
        };
        if (result == null) {
            reply.fail(Failure.notFound("there is no such thing"));
        } else {
            Envelope envelope = new Envelope(state.tag(), false);
            long madeAtNs = System.nanoTime();
            hold(() -> reply.succeed(
                    query.resultType().cast(result), agesOnRelease ? System.nanoTime() : madeAtNs, envelope));
        }
    }

    private Listing listing(List<Answer> answers, int limit) {
        return new Listing(state.tag(), answers.stream().limit(limit).toList(), answers.size(), 1, false);
    }

    private NodeStatus status() {
        return new NodeStatus(
                config.name(),
                config.site(),
                shard(),
                "follower",
                1,
                null,
                true,
                serving,
                "",
                0,
                0,
                List.of(),
                List.of(),
                Map.of("leader_changes", 1L),
                Map.of(),
                "9.8.7");
    }

    private void hold(Runnable reply) {
        if (holding) {
            heldReplies.add(reply);
        } else {
            reply.run();
        }
    }

    private <T> void answer(Reply<T> reply, T result) {
        if (holding) {
            long madeAtNs = System.nanoTime();
            heldReplies.add(() -> reply.succeed(result, agesOnRelease ? System.nanoTime() : madeAtNs));
        } else {
            reply.succeed(result);
        }
    }
}
