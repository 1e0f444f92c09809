package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.node.Node;
import org.shortfall.transport.Tls;

@Tag("network")
@Tag("realtime")
class OutageTest {
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "SECURE");

    @Test
    void whatAGatewayHadReadButNotSavedIsAskedForAgainOverTls(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, true, List.of(SESSION));
                Counterparty venue = cluster.logOn(SESSION)) {
            Messages buy = cluster.buyer(SESSION, "A");
            venue.send(buy.fill("SAVED", 1, "49"));
            venue.awaitSaved();
            cluster.nodes.values().forEach(Node::close);

            for (int i = 0; i < 100; i++) {
                venue.send(buy.fill("UNSAVED" + i, 1, "49"));
            }
            assertThat(cluster.awaitState("venue", FixHealth.State.STUCK).reason())
                    .contains("saved none");
            assertThat(venue.isSavedWithin(Duration.ofMillis(300))).isFalse();
            cluster.gateway.close();

            cluster.nodes.replaceAll((name, _) -> Node.start(cluster.folder, name));
            cluster.startGateway();
            venue.awaitSaved();
            assertThat(cluster.margin("A").equity()).isEqualByComparingTo("101");
        }
    }

    @Test
    void thePortRefusesToRenegotiate(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, true, List.of(SESSION));
                SSLSocket socket = (SSLSocket) Tls.forHttpClient(cluster.folder)
                        .getSocketFactory()
                        .createSocket(
                                "127.0.0.1", cluster.folder.config().node("a1").fixPort())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            socket.setSoTimeout(5000);
            socket.startHandshake();
            assertThatThrownBy(() -> {
                        socket.startHandshake();
                        socket.getInputStream().read();
                    })
                    .isInstanceOf(SSLException.class);
        }
    }

    /**
     * After a reset the counterparty can't be asked again, so the gateway has the only copy of what is unsaved. The Logon
     * that resets is answered only once the cluster is back.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsThatAreUnsavedAtAResetAreBookedOrElseTheirLossIsTold(boolean gatewayStops, @TempDir Path folder)
            throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION))) {
            cluster.buyer(SESSION, "A");
            try (RawVenue venue = new RawVenue(cluster, SESSION, 1, "")) {
                venue.send(2, "8", RawVenue.fill("A", "SAVED"));
                venue.awaitSaved(3);
                cluster.nodes.values().forEach(Node::close);
                venue.send(4, "8", RawVenue.fill("A", "BEFORE"));
                venue.send(5, "5", "");
                assertThat(venue.read("5", Duration.ofMillis(300))).isEmpty();
            }
            assertThatThrownBy(() -> new RawVenue(cluster, SESSION, 1, "141=Y|"))
                    .hasMessageContaining("type A");
            if (gatewayStops) {
                cluster.gateway.close();
            }
            cluster.nodes.replaceAll((name, _) -> Node.start(cluster.folder, name));
            cluster.margin("A");
            if (gatewayStops) {
                cluster.startGateway();
            }
            try (RawVenue venue = new RawVenue(cluster, SESSION, 1, "141=Y|")) {
                venue.send(2, "8", RawVenue.fill("A", "AFTER"));
                venue.awaitSaved(3);
            }
            assertThat(cluster.margin("A").equity()).isEqualByComparingTo(gatewayStops ? "2" : "3");
            assertThat(cluster.gateway.count("SECURE", Incident.LOSS)).isEqualTo(gatewayStops ? 1 : 0);
        }
    }
}
