package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;

/** Two real engines with a daily schedule: one dials the cluster, and the cluster dials the other. Both speak TLS. */
@Tag("network")
class ScheduleTest {
    private FixCluster cluster;
    private List<Counterparty> venues;
    private int sent;

    @Test
    void everyFillIsBookedOverNewDaysRestartsAndALostFile(@TempDir Path folder) throws Exception {
        Files.writeString(folder.resolve("password"), "sesame\n");
        FixSession calling = FixSession.of("calling", "4.2", "CALLING");
        FixSession called = FixSession.of("called", "4.4", "CALLED").withDial(dial("../password"));
        FixSession unusable = FixSession.of("unusable", "4.4", "UNUSABLE").withDial(dial("nowhere"));
        try (FixCluster opened = new FixCluster(folder.resolve("cluster"), true, List.of(calling, called, unusable));
                Counterparty exchange = Counterparty.listen(
                        called, tlsOf(opened.folder, opened.folder.config().node("b1")));
                Counterparty broker = opened.logOn(calling)) {
            cluster = opened;
            venues = List.of(broker, exchange);
            cluster.buyer(calling, "A0");
            cluster.buyer(called, "A1");
            send(20);
            assertAllBooked(0);
            assertThat(exchange.lastLogon())
                    .contains("|553=desk|", "|554=sesame|", "|57=G|")
                    .doesNotContain("|141=");
            cluster.awaitState("unusable", State.FAILED);

            nextDay();
            send(10);
            assertAllBooked(0);

            // The new day passes the old one's numbers while the node is down, and the old day's end was not seen.
            cluster.gateway.close();
            nextDay();
            send(3000);
            cluster.startGateway();
            assertAllBooked(1);

            cluster.gateway.close();
            send(5);
            cluster.startGateway();
            assertAllBooked(0);
            assertThat(cluster.gateway.count("CALLED", Result.DUPLICATE)).isZero();

            cluster.gateway.close();
            Path files = cluster.folder
                    .dataFolder(cluster.folder.config().node("a1"))
                    .resolve("fix");
            Files.delete(files.resolve("CALLING@SHORTFALL.numbers"));
            Files.writeString(files.resolve("CALLED@SHORTFALL.numbers"), "damaged beyond any use at all, and long");
            send(5);
            cluster.startGateway();
            assertAllBooked(0);
        }
    }

    private static FixDial dial(String passwordFile) throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new FixDial(
                    "127.0.0.1",
                    free.getLocalPort(),
                    List.of("a1"),
                    "desk",
                    passwordFile,
                    30,
                    1,
                    false,
                    true,
                    "tls/ca.crt",
                    null,
                    null,
                    Map.of(57, "G"));
        }
    }

    private void nextDay() throws InterruptedException {
        for (Counterparty venue : venues) {
            venue.nextDay();
        }
    }

    private void send(int fills) {
        for (int i = 0; i < fills; i++, sent++) {
            venues.get(0).send(Messages.buying("4.2", "A0", "ACME").fill("E" + sent, 1, "49"));
            venues.get(1).send(Messages.buying("4.4", "A1", "ACME").fill("E" + sent, 1, "49"));
        }
    }

    private void assertAllBooked(int lossesTold) throws InterruptedException {
        for (int i = 0; i < venues.size(); i++) {
            venues.get(i).awaitSaved();
            assertThat(venues.get(i).rejects()).isEmpty();
            assertThat(cluster.margin("A" + i).equity().intValueExact()).isEqualTo(sent);
        }
        assertThat(List.of("CALLING", "CALLED"))
                .allSatisfy(sender ->
                        assertThat(cluster.gateway.count(sender, Incident.LOSS)).isEqualTo(lossesTold));
    }

    private static SSLContext tlsOf(ClusterFolder folder, NodeConfig node) throws SSLException {
        SslContextBuilder builder = SslContextBuilder.forServer(
                folder.certificate(node).toFile(), folder.privateKey(node).toFile());
        return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    }
}
