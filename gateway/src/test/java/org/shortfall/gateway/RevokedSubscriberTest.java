package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamCursor;
import org.shortfall.client.StreamEvent;
import org.shortfall.cluster.Access;
import org.shortfall.model.Answer;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.transport.SendBudget;

@Tag("network")
@Tag("realtime")
class RevokedSubscriberTest {
    /** The token is checked when the list leaves the queue, and again before each piece of it is sent. */
    @Test
    void aSubscriberIsToldOfItsRevocationUnlessPartOfTheListHasGone(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false);
                ShortfallClient client =
                        ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            cluster.save("/v1/accounts", "[{'account':'A','cash':'-1'}]");

            assertThat(streamRevokedAfter(1, client)).startsWith("event: error").contains("revoked");
            assertThat(streamRevokedAfter(2, client)).contains("event: list").doesNotContain("\n\n");
        }
    }

    private static String streamRevokedAfter(int checks, ShortfallClient client) throws InterruptedException {
        AtomicInteger left = new AtomicInteger(checks);
        Access access = _ -> () -> left.getAndDecrement() > 0 ? Access.ADMIN : Grant.REVOKED;
        Bearer bearer = new Bearer("secret", Role.READ, false, true, access, null);
        HttpCall call = new HttpCall(
                null,
                null,
                null,
                new DefaultHttpHeaders(),
                List.of(),
                Map.of(),
                bearer,
                OptionalLong::empty,
                client.token());
        EmbeddedChannel channel = new EmbeddedChannel();
        EventSubscriber subscriber = new EventSubscriber(
                call,
                channel,
                new EventId(StreamCursor.start(client.cluster())),
                new SharedEvents(SendBudget.ofHeap()),
                new Metrics());
        Answer answer = client.read("A").join().orElseThrow();

        subscriber.onEvent(new StreamEvent.Listed(
                answer.tag(),
                Collections.nCopies(2000, answer),
                StreamCursor.start(client.cluster()),
                client.token(),
                List.of()));
        subscriber.run();

        StringBuilder sent = new StringBuilder();
        channel.outboundMessages()
                .forEach(piece -> sent.append(((HttpContent) piece).content().toString(StandardCharsets.UTF_8)));
        channel.finishAndReleaseAll();
        return sent.toString();
    }
}
