package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.shortfall.client.AnswerListener;
import org.shortfall.client.AnswerUpdate;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Answer;
import org.shortfall.model.Token;
import org.shortfall.transport.Sockets;

/** Writes accounts' new answers to one connection as server-sent events. It holds at most one update of each shard. */
final class AnswerSubscriber implements AnswerListener {
    private static final long HEARTBEAT_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long LONGEST_PAUSE_NS = TimeUnit.SECONDS.toNanos(30);

    private sealed interface News {}

    private record Update(AnswerUpdate update, long cameNs, CompletableFuture<Boolean> written) implements News {}

    private record End(ShortfallException cause) implements News {}

    private final BlockingQueue<News> queue = new LinkedBlockingQueue<>();
    private final HttpCall call;
    private final Channel channel;
    private final ChunkedOutput out;
    private final long startedNs = System.nanoTime();
    private long writtenNs = startedNs - HEARTBEAT_NS;
    private boolean isInEvent;

    AnswerSubscriber(HttpCall call, Channel channel) {
        this.call = call;
        this.channel = channel;
        out = new ChunkedOutput(channel, call::requireAccess);
        out.setDeadline(() -> System.nanoTime() + LONGEST_PAUSE_NS);
    }

    @Override
    public CompletionStage<?> onUpdate(AnswerUpdate update) {
        Update queued = new Update(update, System.nanoTime(), new CompletableFuture<>());
        queue.add(queued);
        return queued.written;
    }

    @Override
    public void onFailure(ShortfallException failure) {
        queue.add(new End(failure));
    }

    /** Returns once the stream has ended. */
    void run() throws InterruptedException {
        try {
            while (channel.isActive()) {
                News next = queue.poll(1, TimeUnit.SECONDS);
                call.requireAccess();
                switch (next) {
                    case Update update -> write(update);
                    case End end -> throw HttpFailure.of(end.cause);
                    case null -> {}
                }
            }
        } catch (HttpFailure failure) {
            // Any more text would complete an event that has gone in part, which the subscriber drops at the close.
            if (!isInEvent) {
                byte[] farewell = EventEncoder.error(String.valueOf(failure.getMessage()));
                var _ = channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(farewell)))
                        .await(1, TimeUnit.SECONDS);
            }
        } catch (IOException _) {
            // The subscriber has left or stopped reading, and can resume from its last id.
        } finally {
            Sockets.close(channel);
        }
    }

    private void write(Update queued) throws IOException {
        AnswerUpdate update = queued.update;
        if (!update.answers().isEmpty() || System.nanoTime() - writtenNs >= HEARTBEAT_NS) {
            writtenNs = System.nanoTime();
            isInEvent = true;
            out.write(("id: " + update.cursor() + "\nevent: answers\ndata: {\"sent_ms\":" + HttpReply.msSince(startedNs)
                            + ",\"accounts\":[")
                    .getBytes(UTF_8));
            Token token = update.cursor();
            String separator = "";
            for (Answer answer : update.answers()) {
                out.write(separator.getBytes(UTF_8));
                out.write(Json.encode(answer.agedBy(HttpReply.msSince(queued.cameNs))));
                token = token.including(answer.tag());
                separator = ",";
            }
            byte[] rest =
                    Json.encode(Json.object("stale", !update.staleReasons().isEmpty())
                            .with("reasons", JsonViews.reasons(update.staleReasons()))
                            .with("token", token));
            out.write("],".getBytes(UTF_8));
            out.write(rest, 1, rest.length - 1);
            out.write("\n\n".getBytes(UTF_8));
            out.send();
            isInEvent = false;
        }
        queued.written.complete(true);
    }
}
