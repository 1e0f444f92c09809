package org.shortfall.client;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.Scope;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Receipt;

/** The callers' side of a client: it checks arguments, applies push-back, and hands the work to the loop. */
final class ClusterClient implements ShortfallClient {
    private final Context context;
    private final Dispatcher dispatcher;
    private final Inbox inbox;
    private final Window inputs;
    private final Window reads;
    private final Stretches stretches;

    private final CompletableFuture<Boolean> ended;
    private final Scope scope;

    ClusterClient(ClientOptions options) {
        this(options, new SettledRanges(options.folder().config().shardCount()));
    }

    ClusterClient(ClientOptions options, SettledRanges settled) {
        Thread.startVirtualThread(Smile::warmUp);
        context = new Context(options);
        dispatcher = new Dispatcher(context, settled);
        inbox = new Inbox(context.loop(), dispatcher::flush);
        inputs = new Window(context, inbox, "inputs");
        reads = new Window(context, inbox, "reads");
        stretches = new Stretches(inputs, inbox, context.cluster().shardCount() > 1, context.timeoutNs());
        ended = new CompletableFuture<>();
        scope = Scope.EVERYTHING;
        // The first flush starts the timer, which dials the nodes.
        inbox.offer(() -> {});
    }

    private ClusterClient(ClusterClient shared, Scope scope) {
        context = shared.context;
        dispatcher = shared.dispatcher;
        inbox = shared.inbox;
        inputs = shared.inputs;
        reads = shared.reads;
        stretches = shared.stretches;
        ended = shared.ended;
        this.scope = scope;
    }

    @Override
    public ShortfallClient readingWithin(Scope narrower) {
        if (scope.limitsAccounts()) {
            throw new IllegalStateException("this view is limited to some accounts already");
        }
        return narrower.limitsAccounts() ? new ClusterClient(this, narrower) : this;
    }

    @Override
    public ClusterConfig cluster() {
        return context.cluster();
    }

    @Override
    public Token token() {
        return context.token();
    }

    @Override
    public void observe(Token token) {
        context.observe(token);
    }

    @Override
    public void submitAll(List<? extends Input> all, boolean withAnswers, Handler<Ack> handler) {
        submitAll(all, Caller.now(), withAnswers, handler);
    }

    @Override
    public CompletableFuture<List<Ack>> submitAll(List<? extends Input> all, Caller caller) {
        return ListAcks.of(cluster(), all, handler -> submitAll(all, caller, false, handler));
    }

    /** Every form of submit comes here. */
    private void submitAll(List<? extends Input> given, Caller caller, boolean withAnswers, Handler<Ack> handler) {
        if (given instanceof TradeColumns rows) {
            rows.seal();
            Sending sending = new Sending(caller, rows.size());
            stretches.send(
                    rows.size(),
                    handler,
                    (from, to, acks) -> dispatcher.submit(rows, from, to, sending, withAnswers, acks));
            return;
        }
        List<Input> all = given.stream().map(SourceGap::ifNamesNoAccount).toList();
        List<String> parted = FlaggedLoad.partedAccounts(all, inputs.maxRun()).stream()
                .filter(account -> !OpenLoads.has(this, account))
                .toList();
        if (parted.isEmpty()) {
            send(all, caller, withAnswers, handler);
        } else {
            FlaggedLoad load = new FlaggedLoad(this, new LoadNotices(this, parted), all, handler);
            send(load.inputs(), caller, withAnswers, load);
        }
    }

    private void send(List<Input> all, Caller caller, boolean withAnswers, Handler<Ack> handler) {
        Sending sending = new Sending(caller, all.size());
        Window.Run<Ack> run = (from, to, acks) -> dispatcher.submit(all.subList(from, to), sending, withAnswers, acks);
        stretches.send(all, handler, run);
    }

    /** Runs a caller's handler on the loop, or here if the client is closed. */
    void tell(Runnable handler) {
        if (!inbox.offer(handler)) {
            handler.run();
        }
    }

    CompletableFuture<Receipt> send(int shard, Body body) {
        return call(inputs, handler -> dispatcher.router(shard).start(new BodyCall(body, handler)));
    }

    @Override
    public void readAll(List<String> accounts, Handler<Optional<Answer>> handler) {
        List<String> copy = List.copyOf(accounts);
        copy.forEach(NameSpace.ACCOUNT::check);
        reads.admit(copy, scope.limitsAccounts() ? hidingOthers(handler) : handler, dispatcher::read);
    }

    private Handler<Optional<Answer>> hidingOthers(Handler<Optional<Answer>> handler) {
        return new Handler<>() {
            @Override
            public void onResult(int index, Optional<Answer> found) {
                handler.onResult(index, found.filter(answer -> scope.namesAccount(answer.account())));
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                handler.onFailure(index, failure);
            }
        };
    }

    @Override
    public CompletableFuture<Seen<Optional<Answer>>> read(String account, Consistency consistency) {
        Token floor = context.floor(consistency);
        Gate gate = consistency.gate(floor, cluster().shardOf(NameSpace.ACCOUNT.check(account)));
        if (!scope.namesAccount(account)) {
            return CompletableFuture.completedFuture(new Seen<>(Optional.empty(), floor));
        }
        long beganNs = System.nanoTime();
        CompletableFuture<Optional<Answer>> answer = call(reads, handler -> {
            if (consistency.isSession() && gate.mode() != Gate.Mode.STALE_OK) {
                dispatcher.read(List.of(account), handler);
            } else {
                dispatcher.read(account, gate, handler);
            }
        });
        return answer.thenApply(found -> {
            if (gate.mode() == Gate.Mode.STALE_OK && gate.position() > 0) {
                found.ifPresent(it -> context.saw(envelopeOf(it), gate, beganNs));
            }
            return found.map(it -> Seen.of(found, floor, envelopeOf(it))).orElseGet(() -> new Seen<>(found, floor));
        });
    }

    private static Envelope envelopeOf(Answer answer) {
        return new Envelope(
                answer.tag(),
                answer.stale()
                        && answer.staleReasons().stream()
                                .anyMatch(reason -> reason.cause() == Reason.Cause.OUT_OF_TOUCH));
    }

    @Override
    public <R> CompletableFuture<Seen<R>> query(int shard, Query<R> query, Consistency consistency) {
        Limits.whole("shard", shard, 1, cluster().shardCount());
        Token floor = context.floor(consistency);
        Gate gate = consistency.gate(floor, shard);
        return call(
                reads,
                handler -> dispatcher
                        .router(shard)
                        .start(new QueryCall<>(context, null, query, scope, floor, gate, handler)));
    }

    @Override
    public <R> CompletableFuture<R> queryNode(String name, Query<R> query) {
        NodeConfig node = cluster().node(name);
        int member = cluster().memberNumber(node);
        Token floor = token();
        Gate gate = Consistency.SESSION.gate(floor, node.shard());
        CompletableFuture<Seen<R>> result = call(reads, handler -> {
            ShardRouter router = dispatcher.router(node.shard());
            router.start(new QueryCall<>(context, router.link(member), query, scope, floor, gate, handler));
        });
        return result.thenApply(Seen::value);
    }

    @Override
    public Subscription subscribe(
            StreamCursor from, Consistency consistency, BigDecimal updates, StreamListener listener) {
        long share = Limits.decimal("updates", Decimals.of("updates", updates), 0, Limits.MAX_RATE);
        ClusterStream stream = new ClusterStream(
                context,
                dispatcher,
                from.requireOf(cluster()),
                consistency,
                share,
                this::read,
                scope.limitsAccounts() ? event -> tellWithinScope(listener, event) : listener);
        onLoop(stream::start);
        return () -> inbox.offer(stream::stop);
    }

    @Override
    public Subscription subscribeToAnswers(Token after, Consistency consistency, AnswerListener listener) {
        // A token of another cluster is refused here, on the caller's thread.
        var _ = context.floor(consistency);
        AnswerSubscription answers =
                new AnswerSubscription(context, dispatcher, inbox, after, consistency, scope, listener);
        onLoop(answers::start);
        return () -> inbox.offer(answers::stop);
    }

    private void tellWithinScope(StreamListener listener, StreamEvent event) {
        StreamEvent own = event.within(scope);
        if (!(own instanceof StreamEvent.Changed changed && changed.isEmpty())) {
            listener.onEvent(own);
        }
    }

    @Override
    public FeedPublisher feed(String name, Duration flushInterval, Clock sourceClock) {
        Limits.whole("the flush interval in milliseconds", flushInterval.toMillis(), 0, Limits.FRESH_MS);
        Feed feed =
                new Feed(context, dispatcher, inbox, Limits.name("feed", name), flushInterval.toNanos(), sourceClock);
        onLoop(() -> dispatcher.add(feed));
        return feed;
    }

    @Override
    public CompletableFuture<FeedOutcome> publish(
            String feed, long sequence, boolean image, long watermarkNs, List<Tick> ticks, Scope callers) {
        RawFeedMessage message = new RawFeedMessage(
                FeedMessage.whole(feed, sequence, image, watermarkNs, FeedMessage.Ticks.NONE)
                        .within(callers),
                TickColumns.sealed(ticks));
        CompletableFuture<FeedOutcome> outcome = new CompletableFuture<>();
        inputs.admitAsOne(ticks.size(), Gathered.into(outcome), handler -> message.send(dispatcher.routers(), handler));
        return outcome;
    }

    @Override
    public void close() {
        OpenLoads.forget(this);
        inbox.closeWith(() -> {
            try {
                stretches.close(ShortfallException.closed());
                dispatcher.close();
            } finally {
                ended.complete(true);
                context.loop().close();
            }
        });
        if (!context.loop().inLoop()) {
            ended.join();
            context.loop().close();
        }
    }

    private static <T> CompletableFuture<T> call(Window window, Consumer<Handler<T>> start) {
        CompletableFuture<T> result = new CompletableFuture<>();
        window.admitAsOne(1, Gathered.into(result), start);
        return result;
    }

    private void onLoop(Runnable task) {
        if (!inbox.offer(task)) {
            throw ShortfallException.closed();
        }
    }
}
