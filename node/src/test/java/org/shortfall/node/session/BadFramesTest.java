package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.RequestCodec;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Connection;
import org.shortfall.transport.Dialer;
import org.shortfall.transport.NetworkLoop;

/** Speaks to a session frame by frame, as a faulty client would. */
@Tag("network")
class BadFramesTest extends WithCluster implements Connection.Listener {
    private final NetworkLoop loop = new NetworkLoop("faulty-client");
    private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
    private final CompletableFuture<String> closed = new CompletableFuture<>();
    private Connection connection;

    @BeforeEach
    void connect() {
        connection = new Dialer(cluster.folder, "a")
                .dial(cluster.folder.config().node("a1"), loop, _ -> this)
                .join();
    }

    @AfterEach
    void disconnect() {
        loop.close();
    }

    @Test
    void aCallBeforeTheHelloEndsTheConnection() throws Exception {
        assertRefused(
                RequestCodec.encode(new Request.Read(1, Gate.CONFIRMED, AccountRefs.named(List.of(first)))),
                "must be a hello");
        closed.join();
    }

    @Test
    void anotherVersionIsNamed() throws Exception {
        assertRefused(new ByteWriter().varint(0).u8(1).varint(99).toArray(), "version 99");
        closed.join();
    }

    @Test
    void badCallsAreRefusedAloneAndChangeNothing() throws Exception {
        greet();
        assertRefused(new byte[] {1, 77}, "unknown code 77");
        assertRefused(submit(fills(first, Long.MAX_VALUE)), "quantity");
        assertRefused(submit(fills(second, 1)), "belongs to shard 2");
        assertRefused(submit(fills("", 1)), "account is empty");
        assertRefused(submit(new Records(1, List.of(fill(1, first, 1)))), "travel as postings");
        assertRefused(submit(Epoch.of(1, Marks.NONE)), "only a leader");
        Postings tooLong = fills(first, 1);
        IntStream.range(0, Wire.MAX_POSTINGS).forEach(i -> tooLong.addFill(-1, i, -2, -1, -1, 1, 1, 1));
        assertRefused(submit(tooLong), "rows in a frame 1025");
        Postings undefined = fills(first, 1);
        undefined.setRef(NameSpace.INSTRUMENT, 0, 5);
        assertRefused(submit(undefined), "instrument 5 is not in");
        assertRefused(read(5), "account 5 is not in");
        assertRefused(read(~0), "reference -1");
        byte[] good = submit(fills(first, 1));
        for (int length = 1; length < good.length; length++) {
            assertRefused(Arrays.copyOf(good, length), "");
        }
        assertThat(cluster.shard(1).saved()).isEmpty();

        connection.send(good);
        assertThat(responses.take()).isInstanceOf(Response.Acked.class);
    }

    @Test
    void aNodeStopsReadingFromAClientThatKeepsNoBound() throws Exception {
        greet();
        FakeNode node = cluster.node("a1");
        node.holding = true;
        byte[] read = RequestCodec.encode(new Request.Read(
                1, Gate.CONFIRMED, AccountRefs.named(Collections.nCopies(Wire.MAX_NAMES_IN_FRAME, "A".repeat(16)))));
        int bound = Math.ceilDiv(Calls.MAX_ITEMS, Wire.MAX_NAMES_IN_FRAME);
        IntStream.range(0, 3 * bound).forEach(_ -> connection.send(read));
        await(() -> node.heldReplies.size() >= bound);
        Thread.sleep(300);
        assertThat(node.heldReplies).hasSizeLessThan(2 * bound);

        for (int i = 0; i < 3 * bound; i++) {
            node.heldReplies.take().run();
            assertThat(responses.take()).isInstanceOf(Response.Answered.class);
        }
    }

    @Test
    void aReasonIsSpelledOutInEveryFrameUntilTheClientOffersToKeepIt() throws Exception {
        String account = IntStream.range(0, 100)
                .mapToObj(number -> "flagged" + number)
                .filter(name -> Objects.requireNonNull(cluster.pinned()
                                        .submitAndRead(fill(1, name, 1))
                                        .join()
                                        .answer())
                                .tag()
                                .shard()
                        == 1)
                .findFirst()
                .orElseThrow();
        byte[] read = RequestCodec.encode(new Request.Read(1, Gate.CONFIRMED, AccountRefs.named(List.of(account))));
        greet();
        for (int i = 0; i < 2; i++) {
            connection.send(read);
            assertThat(((Response.Answered) responses.take())
                            .answers()
                            .margins()
                            .reasons(0))
                    .isEqualTo(FakeShard.reasonsOf(account));
        }

        connection.send(RequestCodec.encode(new Request.KeepReasons()));

        assertThat(responses.take()).isInstanceOf(Response.ReasonsRenumbered.class);
    }

    @Test
    void aVanishedClientsSubscriptionIsCancelled() throws Exception {
        greet();
        connection.send(RequestCodec.encode(new Request.Subscribe(1, Gate.CONFIRMED, OptionalLong.empty(), 0)));
        FakeNode.Follower follower = cluster.node("a1").followers.take();
        connection.close();
        assertThat(follower.cancelled().join()).isTrue();
    }

    @Override
    public void onMessage(byte[] message) {
        responses.add(ResponseCodec.read(1, new ByteReader(message)));
    }

    @Override
    public void onClosed(String reason) {
        closed.complete(reason);
    }

    private void greet() throws InterruptedException {
        connection.send(RequestCodec.encode(new Request.Hello(ADMIN, 0, 1)));
        assertThat(responses.take()).isInstanceOf(Response.Pong.class);
    }

    private void assertRefused(byte[] frame, String cause) throws InterruptedException {
        connection.send(frame);
        Failure failure = ((Response.Failed) responses.take()).failure();
        assertThat(failure.cause()).isEqualTo(Failure.Cause.INVALID);
        assertThat(failure.message()).contains(cause);
    }

    private static byte[] read(int ref) {
        return RequestCodec.encode(new Request.Read(1, Gate.CONFIRMED, new AccountRefs(new int[] {ref}, List.of())));
    }

    private static byte[] submit(Body body) {
        return RequestCodec.encode(new Request.Submit(1, false, body));
    }

    private static Postings fills(String account, long quantity) {
        Postings fills = new Postings(Postings.Type.FILLS, 1);
        int name = fills.addLiteral("name");
        fills.addFill(name, 1, fills.addLiteral(account), name, name, quantity, 1, 1);
        return fills;
    }
}
