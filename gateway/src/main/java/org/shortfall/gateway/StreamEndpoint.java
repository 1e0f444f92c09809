package org.shortfall.gateway;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamCursor;
import org.shortfall.client.Subscription;
import org.shortfall.model.Token;
import org.shortfall.transport.SendBudget;

/** Starts subscribers to the streams of shortfalls and of answers. */
final class StreamEndpoint {
    static final int MAX_SUBSCRIBERS = 256;

    private final ShortfallClient client;
    private final SharedEvents events;
    private final Metrics metrics;
    private final Semaphore room = new Semaphore(MAX_SUBSCRIBERS);

    StreamEndpoint(ShortfallClient client, SendBudget budget, Metrics metrics) {
        events = new SharedEvents(budget);
        this.client = client;
        this.metrics = metrics;
    }

    List<HttpRoute> routes() {
        return List.of(
                HttpRoute.get("/v1/shortfalls/stream", this::shortfalls, "last_event_id", "updates"),
                HttpRoute.get("/v1/answers/stream", this::answers, "last_event_id"));
    }

    private CompletableFuture<HttpReply> shortfalls(HttpCall call) {
        EventId from = lastEventId(call)
                .map(id -> EventId.parse(client.cluster(), id))
                .orElseGet(() -> new EventId(StreamCursor.start(client.cluster())));
        Consistency consistency = call.consistency();
        BigDecimal updates = call.share("updates");
        return stream(channel -> {
            EventSubscriber subscriber = new EventSubscriber(call, channel, from, events, metrics);
            try (Subscription _ = call.view(client).subscribe(from.cursor(), consistency, updates, subscriber)) {
                subscriber.run();
            } finally {
                subscriber.dropQueue();
            }
        });
    }

    private CompletableFuture<HttpReply> answers(HttpCall call) {
        Token after = lastEventId(call)
                .map(Token::parse)
                .map(call.emptyToken()::merge)
                .orElse(call.emptyToken());
        Consistency consistency = call.consistency();
        return stream(channel -> {
            AnswerSubscriber subscriber = new AnswerSubscriber(call, channel);
            try (Subscription _ = call.view(client).subscribeToAnswers(after, consistency, subscriber)) {
                subscriber.run();
            }
        });
    }

    private static Optional<String> lastEventId(HttpCall call) {
        String header = call.header("Last-Event-ID");
        return Optional.ofNullable(header != null ? header : call.parameter("last_event_id"))
                .filter(id -> !id.isEmpty());
    }

    private interface Follower {
        void follow(Channel channel) throws InterruptedException;
    }

    private CompletableFuture<HttpReply> stream(Follower follower) {
        if (!room.tryAcquire()) {
            throw HttpFailure.busy("this node already has " + MAX_SUBSCRIBERS + " subscribers");
        }
        return CompletableFuture.completedFuture(new HttpReply.Chunked(
                HttpHeaderValues.TEXT_EVENT_STREAM,
                channel -> Gateway.WORKERS.execute(() -> {
                    try {
                        follower.follow(channel);
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                    } finally {
                        room.release();
                    }
                })));
    }
}
