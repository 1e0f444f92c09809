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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

class NewWitnessTest {
    @TempDir
    Path temp;

    @Test
    @ExpectedToFail(
            value = "A witness that is not yet listed is known only by its default name",
            withExceptions = AssertionError.class)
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
