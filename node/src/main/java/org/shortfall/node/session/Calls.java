package org.shortfall.node.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;
import org.shortfall.transport.Connection;

/** Passes one connection's calls to the replica, and bounds how many are in flight. Replies may come on any thread. */
final class Calls {
    /** Of inputs, reads and ticks. A Java client's own bounds keep it below this, so its pings are always read. */
    static final int MAX_ITEMS = 600_000;

    /** Of heavy queries, and of the others. */
    static final int MAX_QUERIES = 64;

    static final int MAX_SUBSCRIPTIONS = 1024;

    private static final AtomicLong LAST_NUMBER = new AtomicLong(ShardService.NO_CONNECTION);

    private final long number = LAST_NUMBER.incrementAndGet();
    private final Connection connection;
    private final Outbox outbox;
    private final ShardService service;
    private final Permissions permissions;
    private final Translator translator;
    private final Executor streamEncoder;
    private final AtomicInteger items = new AtomicInteger();
    private final AtomicInteger lightQueries = new AtomicInteger();
    private final AtomicInteger heavyQueries = new AtomicInteger();
    private final Map<Long, Subscriber> subscribers = new HashMap<>();

    Calls(
            Connection connection,
            Outbox outbox,
            ShardService service,
            Permissions permissions,
            Translator translator,
            Executor streamEncoder) {
        this.connection = connection;
        this.outbox = outbox;
        this.service = service;
        this.permissions = permissions;
        this.translator = translator;
        this.streamEncoder = streamEncoder;
    }

    /** Throws {@link InvalidInputException} for a call that is wrong, before it has changed anything. */
    void start(Request request) {
        Failure refusal = permissions.refusalOf(request);
        if (refusal != null) {
            outbox.send(new Response.Failed(request.id(), refusal));
            return;
        }
        switch (request) {
            case Request.Submit submit -> submit(submit);
            case Request.Read read -> read(read);
            case Request.Publish publish -> publish(publish);
            case Request.Ask ask -> ask(ask, ask.query());
            case Request.Subscribe subscribe -> subscribe(subscribe);
            default -> throw new IllegalArgumentException(request + " is not a call");
        }
    }

    void unsubscribe(long id) {
        Subscriber subscriber = subscribers.remove(id);
        if (subscriber != null) {
            subscriber.cancel();
        }
    }

    boolean isPushingBack() {
        return items.get() >= MAX_ITEMS;
    }

    void close() {
        List.copyOf(subscribers.keySet()).forEach(this::unsubscribe);
    }

    private void submit(Request.Submit submit) {
        long id = submit.id();
        Body body = translator.translate(submit.body());
        service.submit(
                body,
                number,
                submit.batch(),
                submit.withAnswers(),
                new Counted<>(id, body.inputCount(), (it, _) -> new Response.Acked(id, it)));
    }

    private void read(Request.Read read) {
        long id = read.id();
        AccountRefs accounts = translator.translate(read.accounts());
        service.read(
                accounts,
                read.gate(),
                new Counted<>(id, accounts.size(), (it, agedAtNs) -> new Response.Answered(id, it, agedAtNs)));
    }

    private void publish(Request.Publish publish) {
        long id = publish.id();
        FeedMessage message = translator.translate(publish.message());
        Reply<FeedOutcome> reply = new Counted<>(id, message.ticks().size(), (it, _) -> new Response.Published(id, it));
        service.publish(message, reply::succeed);
    }

    private <R> void ask(Request.Ask ask, Query<R> query) {
        AtomicInteger queries = query instanceof Query.Heavy ? heavyQueries : lightQueries;
        if (queries.get() >= MAX_QUERIES) {
            refuseAsBusy(ask.id(), MAX_QUERIES + " queries");
            return;
        }
        queries.incrementAndGet();
        service.query(query, ask.gate(), new QueryReply<>(ask.id(), queries));
    }

    private void subscribe(Request.Subscribe subscribe) {
        long id = subscribe.id();
        if (subscribers.containsKey(id)) {
            throw new InvalidInputException("subscription " + id + " exists already");
        }
        if (subscribers.size() >= MAX_SUBSCRIPTIONS) {
            refuseAsBusy(id, MAX_SUBSCRIPTIONS + " subscriptions");
            return;
        }
        Subscriber subscriber = new Subscriber(
                subscribe, permissions, outbox, streamEncoder, () -> outbox.onLoop(() -> unsubscribe(id)));
        subscribers.put(id, subscriber);
        subscriber.start(service);
    }

    private void refuseAsBusy(long id, String limit) {
        outbox.send(new Response.Failed(id, Failure.unavailable("this connection is at its limit of " + limit)));
    }

    /** Reading stops and starts on the loop, from the count at that moment, so the two can't cross. */
    private void count(int change) {
        int after = items.addAndGet(change);
        if ((after >= MAX_ITEMS) != (after - change >= MAX_ITEMS)) {
            outbox.onLoop(() -> connection.setReading(!isPushingBack()));
        }
    }

    private interface Responder<T> {
        Response respond(T result, long agedAtNs);
    }

    /** Holds a call's share of the bound until its reply is sent. The loop encodes it, to spare the replica's threads. */
    private final class Counted<T> implements Reply<T> {
        private final long id;
        private final int weight;
        private final Responder<T> response;
        private final long startedNs = System.nanoTime();

        Counted(long id, int size, Responder<T> response) {
            this.id = id;
            this.weight = Math.max(1, size);
            this.response = response;
            count(weight);
        }

        @Override
        public void succeed(T result) {
            succeed(result, startedNs);
        }

        @Override
        public void succeed(T result, long agedAtNs) {
            outbox.onLoop(() -> {
                outbox.send(response.respond(result, agedAtNs));
                count(-weight);
            });
        }

        @Override
        public void fail(Failure failure) {
            outbox.send(new Response.Failed(id, failure));
            count(-weight);
        }
    }

    private final class QueryReply<R> implements Reply<R> {
        private final long id;
        private final long startedNs = System.nanoTime();

        private final AtomicInteger queries;

        QueryReply(long id, AtomicInteger queries) {
            this.id = id;
            this.queries = queries;
        }

        @Override
        public void succeed(R result) {
            succeed(result, startedNs);
        }

        /** A long result is encoded on a thread of its own, which holds up neither the replica nor the loop. */
        @Override
        public void succeed(R result, long agedAtNs) {
            Thread.startVirtualThread(() -> {
                try {
                    outbox.sendLong(
                            result instanceof Listing listing
                                    ? new Response.Listed(id, listing, agedAtNs)
                                    : new Response.Result(id, Smile.encode(result), agedAtNs));
                } catch (RuntimeException e) {
                    outbox.send(new Response.Failed(id, Failure.invalid("the result can't be encoded: " + e)));
                } finally {
                    queries.decrementAndGet();
                }
            });
        }

        @Override
        public void fail(Failure failure) {
            outbox.send(new Response.Failed(id, failure));
            queries.decrementAndGet();
        }
    }
}
