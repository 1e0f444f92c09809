package org.shortfall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

class NewWitnessTest {
    @TempDir
    Path temp;

    @Test
    void aWitnessThatANodesListLacksHasNoRightsWhateverItsName() throws SSLException {
        ClusterConfig old = Topologies.local(1, 13_000, true);
        List<WitnessConfig> named = Topologies.withLocalWitnesses(old).witnesses().stream()
                .map(it -> new WitnessConfig(
                        it.name() + "-voter", it.site(), it.shard(), it.host(), it.peerPort(), it.data()))
                .toList();
        ClusterFolder folder = Provisioner.create(temp, old.withWitnesses(named, List.of()));
        VoterConfig node = old.node("a1");

        EmbeddedChannel accepted = handshake(folder, named.getFirst(), node);

        assertThat(Tls.forClientPort(folder, node).credentialOf(accepted, old)).isEqualTo(Connection.Credential.NONE);
    }

    @Test
    void aNodeThatIsNotYetListedHasItsRightsEvenWithAWitnessesName() throws SSLException {
        ClusterConfig old = Topologies.local(1, 13_000, true);
        ClusterFolder folder = Provisioner.create(temp, old);
        NodeConfig unlisted = new NodeConfig("a2-w1", "a", 1, "127.0.0.1", 13_050, 13_051, 13_052, 13_053, null);
        Provisioner.addNodes(folder, List.of(unlisted));

        EmbeddedChannel accepted = handshake(folder, unlisted, old.node("a1"));

        assertThat(Tls.forClientPort(folder, old.node("a1")).credentialOf(accepted, old))
                .isEqualTo(Connection.Credential.PRESENT);
    }

    @Test
    void certificatesThatStateNoRoleKeepTheirRights() {
        ClusterConfig config = Topologies.local(1, 13_000, true);
        Path released = Path.of("src/test/resources/issued-by-0.6.0");

        assertThat(Tls.isOfWitness(Tls.certificate(released.resolve("a1.crt")), config))
                .isFalse();
        assertThat(Tls.isOfWitness(Tls.certificate(released.resolve("a1-w1.crt")), config))
                .isTrue();
    }

    private static EmbeddedChannel handshake(ClusterFolder folder, VoterConfig from, VoterConfig to)
            throws SSLException {
        EmbeddedChannel server = end(
                folder,
                from,
                SslContextBuilder.forServer(
                                folder.certificate(to).toFile(),
                                folder.privateKey(to).toFile())
                        .clientAuth(ClientAuth.REQUIRE));
        EmbeddedChannel client = end(
                folder,
                to,
                SslContextBuilder.forClient()
                        .keyManager(
                                folder.certificate(from).toFile(),
                                folder.privateKey(from).toFile()));
        while (!client.outboundMessages().isEmpty()) {
            carry(client, server);
            carry(server, client);
        }
        return server;
    }

    private static EmbeddedChannel end(ClusterFolder folder, VoterConfig peer, SslContextBuilder builder)
            throws SSLException {
        SslHandler handler = builder.sslProvider(SslProvider.JDK)
                .trustManager(folder.caCertificate().toFile())
                .build()
                .newHandler(ByteBufAllocator.DEFAULT, peer.name() + ".shortfall.internal", 0);
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler);
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        while (!from.outboundMessages().isEmpty()) {
            to.writeInbound(from.outboundMessages().remove());
        }
    }
}
