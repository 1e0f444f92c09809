package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Caller;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Reconciler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.Statement;
import org.shortfall.model.Grant;
import org.shortfall.model.Token;

/** No reply takes more of a node's heap than was allowed for. */
@Tag("network")
class LongRepliesTest {
    @Test
    void theRowsOfAnExportAreMadeAsTheyAreWrittenThoughItsAccountsAreSorted() throws Exception {
        AtomicInteger made = new AtomicInteger();
        List<Integer> madeAtEachWrite = new ArrayList<>();
        Object rows = Json.array(() -> IntStream.range(0, 1000)
                .boxed()
                .sorted(Comparator.reverseOrder())
                .flatMap(_ -> IntStream.range(0, 100).mapToObj(_ -> made.incrementAndGet())));

        Json.MAPPER.writeValue(
                new OutputStream() {
                    @Override
                    public void write(int value) {}

                    @Override
                    public void write(byte[] bytes, int offset, int length) {
                        madeAtEachWrite.add(made.get());
                    }
                },
                rows);

        assertThat(madeAtEachWrite.getFirst()).isLessThan(5000);
        assertThat(made).hasValue(100_000);
    }

    @Test
    void anExportStopsWithNoLastChunkOnceItsTokenIsRevoked() throws Exception {
        EmbeddedChannel channel = new EmbeddedChannel();
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        var _ = channel.closeFuture().addListener(_ -> closed.complete(true));
        Object rows = Json.array(() -> IntStream.range(0, 100_000).boxed());
        HttpReply reply = new LongReplies().of(rows, () -> {
            if (channel.outboundMessages().size() == 2) {
                throw HttpFailure.of(Grant.REVOKED.refusal());
            }
        });

        ((HttpReply.Chunked) reply).start().accept(channel);

        closed.get(1, TimeUnit.MINUTES);
        assertThat(channel.outboundMessages()).hasSize(2).noneMatch(LastHttpContent.class::isInstance);
    }

    @Test
    void aShortPageFarDownTakesItsTurnAsALongOneDoes() {
        assertThat(ReadEndpoints.isLong(page("0"))).isFalse();
        assertThat(ReadEndpoints.isLong(page("100000"))).isTrue();
    }

    @Test
    void aStatementWithMoreBreaksThanThereIsRoomForFailsAndChangesNothing(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false);
                ShortfallClient client =
                        ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            cluster.save("/v1/accounts", "[{'account':'A','cash':'1'},{'account':'B','cash':'1'}]");
            Statement statement = Statement.withoutBooks();
            List.of("A", "B").forEach(account -> statement.addCash(account, "USD", BigDecimal.TEN));
            Instant now = Instant.now();

            assertThatThrownBy(() -> new Reconciler(client, 1, Caller.now()).apply(statement, now, "kim", "a test"))
                    .hasMessageContaining("over 1 breaks");
            assertThat(new Reconciler(client, 2, Caller.now())
                            .compare(statement, now)
                            .value())
                    .hasSize(2);
        }
    }

    private static HttpCall page(String offset) {
        return new HttpCall(
                null,
                null,
                null,
                new DefaultHttpHeaders(),
                List.of(),
                Map.of("offset", List.of(offset), "limit", List.of("100")),
                null,
                OptionalLong::empty,
                Token.empty("c", 1));
    }
}
