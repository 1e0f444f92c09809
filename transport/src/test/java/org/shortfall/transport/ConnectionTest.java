package org.shortfall.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Route;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.provision.Growth;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

@Tag("network")
class ConnectionTest {
    private final NetworkLoop serverLoop = new NetworkLoop("server");
    private final NetworkLoop clientLoop = new NetworkLoop("client");
    private final int basePort = Topologies.freeBasePort();
    private final End server = new End();
    private final End client = new End();

    @TempDir
    Path temp;

    private static final class End implements Connection.Listener {
        final Inbox<Connection> opened = new Inbox<>();
        final Inbox<byte[]> messages = new Inbox<>();
        final Inbox<Boolean> writable = new Inbox<>();
        final Inbox<Boolean> bytes = new Inbox<>();
        final Inbox<String> closed = new Inbox<>();

        Connection.Listener open(Connection connection) {
            connection.trust("test");
            opened.add(connection);
            return this;
        }

        @Override
        public void onMessage(byte[] message) {
            messages.add(message);
        }

        @Override
        public void onBytes() {
            bytes.add(messages.isEmpty());
        }

        @Override
        public void onWritable() {
            writable.add(true);
        }

        @Override
        public void onClosed(String reason) {
            closed.add(reason);
        }
    }

    @AfterEach
    void closeLoops() {
        clientLoop.close();
        serverLoop.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void carriesMessagesOfEverySizeBothWays(boolean tls) throws Exception {
        Connection dialed = dial(serve(tls));
        Connection accepted = server.opened.take();
        Random random = new Random(1);
        for (int size : new int[] {0, 1, 70_000, Connection.MAX_MESSAGE_BYTES}) {
            byte[] message = new byte[size];
            random.nextBytes(message);
            dialed.send(message);
            accepted.send(server.messages.take());
            assertThat(client.messages.take()).isEqualTo(message);
        }
        assertThatThrownBy(() -> dialed.send(new byte[Connection.MAX_MESSAGE_BYTES + 1]))
                .isInstanceOf(InvalidInputException.class);

        accepted.send(new byte[] {7});
        accepted.close();
        assertThat(client.messages.take()).containsExactly(7);
        assertThat(client.closed.take()).isEqualTo("closed by the other end");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatStopsPushesBackAndLosesNothing(boolean tls) throws Exception {
        Connection dialed = dial(serve(tls));
        Connection accepted = server.opened.take();
        accepted.setReading(false);
        for (int i = 0; i < 48; i++) {
            dialed.send(new byte[1 << 20]);
        }
        clientLoop.await(() -> {});
        assertThat(dialed.isWritable()).isFalse();

        accepted.setReading(true);
        for (int i = 0; i < 48; i++) {
            assertThat(server.messages.take()).hasSize(1 << 20);
        }
        assertThat(client.writable.take()).isTrue();
    }

    @Test
    void partOfAMessageIsHeardOf() throws Exception {
        dial(serve(false)).send(new byte[Connection.MAX_MESSAGE_BYTES]);
        assertThat(List.of(server.bytes.take(), server.bytes.take()))
                .as("heard before the message")
                .containsOnly(true);
    }

    @Test
    void aSenderThatIgnoresPushBackIsClosed() throws Exception {
        Connection dialed = dial(serve(false));
        server.opened.take().setReading(false);
        for (int i = 0; i < 160; i++) {
            dialed.send(new byte[1 << 20]);
        }
        assertThat(client.closed.take()).isEqualTo("the other end has stopped reading");
    }

    @Test
    void turnsAwayAClientOfAnotherCluster() {
        serve(false);
        assertThatThrownBy(() -> dial(create("other", false))).hasMessageContaining("belongs to another cluster");
    }

    @Test
    void distrustsANodeOfAnotherAuthority() {
        serve(true);
        assertThatThrownBy(() -> dial(create("other", true)))
                .hasMessageContaining("can't reach a1")
                .hasMessageMatching("(?is).*(certif|signature|path).*");
        assertThat(server.opened.isEmpty()).isTrue();
    }

    @Test
    void distrustsAnotherNodeOfItsOwnCluster() {
        ClusterFolder folder = serve(true);
        NodeConfig a1 = folder.config().node("a1");
        Route astray = new Route("a", "b1", a1.peerAddress(), a1.clientAddress());
        Dialer dialer =
                new Dialer(new ClusterFolder(folder.path(), folder.config().withRoutes(List.of(astray))), "a");
        assertThatThrownBy(() -> dialer.dial(folder.config().node("b1"), clientLoop, client::open)
                        .join())
                .hasMessageContaining("b1.shortfall.internal");
    }

    @Test
    void tellsAReplacedCertificateFromThePresentOne() throws Exception {
        ClusterFolder folder = create("served", true);
        ClusterFolder old = OldCertificates.renew(folder, temp.resolve("old"));
        NodeConfig a1 = folder.config().node("a1");
        ClientPort.listen(folder, a1, List.of(serverLoop), server::open);
        for (ClusterFolder holder : List.of(old, folder)) {
            new Dialer(holder, "b", folder.config().node("b1"))
                    .dial(a1, clientLoop, client::open)
                    .join();
            assertThat(server.opened.take().credential())
                    .isEqualTo(holder.equals(old) ? Connection.Credential.REPLACED : Connection.Credential.PRESENT);
        }
    }

    @Test
    void aWitnessesCertificateIsNoCredentialAtTheClientPort() throws Exception {
        ClusterFolder folder = Provisioner.create(
                temp.resolve("nine"),
                Topologies.withLocalWitnesses(Topologies.local(1, Topologies.freeBasePort(), true)));
        NodeConfig a1 = folder.config().node("a1");
        NodeConfig b1 = folder.config().node("b1");
        VoterConfig witness = folder.config().witnesses().getFirst();
        Files.copy(folder.privateKey(witness), folder.privateKey(b1), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(folder.certificate(witness), folder.certificate(b1), StandardCopyOption.REPLACE_EXISTING);
        ClientPort.listen(folder, a1, List.of(serverLoop), server::open);

        new Dialer(folder, "b", b1).dial(a1, clientLoop, client::open).join();

        assertThat(server.opened.take().credential()).isEqualTo(Connection.Credential.NONE);
    }

    @Test
    void anAdministratorsKeyProvesItsHostAndDoesNotMakeItANode() throws Exception {
        Connection accepted = dialAsAdministrator(serve(true));

        assertThat(accepted.isFromThisHost()).isTrue();
        assertThat(accepted.credential()).isEqualTo(Connection.Credential.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "of another certificate", "of another cluster"})
    void anAdministratorConnectsWithoutAKeyThatIsUnusable(String key) throws Exception {
        ClusterFolder folder = serve(true);
        ClusterFolder other = create("other", true);
        NodeConfig a1 = folder.config().node("a1");
        Files.writeString(folder.privateKey(a1), key.equals("empty") ? "" : Files.readString(other.privateKey(a1)));
        if (key.equals("of another cluster")) {
            Files.copy(other.certificate(a1), folder.certificate(a1), StandardCopyOption.REPLACE_EXISTING);
        }

        assertThat(dialAsAdministrator(folder).isFromThisHost()).isFalse();
    }

    private Connection dialAsAdministrator(ClusterFolder folder) throws InterruptedException {
        Dialer.ofAdministrator(folder, "a")
                .dial(folder.config().node("a1"), clientLoop, client::open)
                .join();
        return server.opened.take();
    }

    @Test
    void aNewShardsNodeIsKnownToAParentThatHasTheOldList() throws Exception {
        ClusterFolder old = create("grows", true);
        ClusterFolder grown = new ClusterFolder(old.path(), Growth.local(old.config(), 2));
        NodeConfig a1 = old.config().node("a1");
        NodeConfig a2 = grown.config().node("a2");
        Provisioner.addNodes(grown, List.of(a2));
        ClientPort.listen(old, a1, List.of(serverLoop), server::open);

        new Dialer(grown, "a", a2).dial(a1, clientLoop, client::open).join();

        assertThat(server.opened.take().credential()).isEqualTo(Connection.Credential.PRESENT);
    }

    @Test
    void namesANodeThatIsDown() {
        assertThatThrownBy(() -> dial(create("down", false))).hasMessageContaining("can't reach a1 at 127.0.0.1:");
    }

    @Test
    void tellsAnHttpClientThatItHasTheWrongPort() throws Exception {
        assertThat(exchange(serve(false), "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8), false))
                .contains("another protocol");
    }

    @Test
    void turnsAwayAnotherVersion() throws Exception {
        ClusterFolder folder = serve(false);
        byte[] hello = new Hello(folder.config().id(), 1, Hello.CLIENT, 0, 0, 0, 0).encode();
        hello[7] = 99;
        assertThat(exchange(folder, hello, true)).contains("version 99");
    }

    private static String exchange(ClusterFolder folder, byte[] request, boolean framed) throws Exception {
        NodeConfig node = folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.clientPort())) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            if (framed) {
                out.writeInt(request.length);
            }
            out.write(request);
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private ClusterFolder create(String name, boolean tls) {
        return Provisioner.create(temp.resolve(name), Topologies.local(1, basePort, tls));
    }

    private ClusterFolder serve(boolean tls) {
        ClusterFolder folder = create("served", tls);
        ClientPort.listen(folder, folder.config().node("a1"), List.of(serverLoop), server::open);
        return folder;
    }

    private Connection dial(ClusterFolder folder) throws Exception {
        return new Dialer(folder, "a")
                .dial(folder.config().node("a1"), clientLoop, client::open)
                .get(20, TimeUnit.SECONDS);
    }
}
