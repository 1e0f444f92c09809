package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import org.shortfall.node.Node;
import org.shortfall.testing.Waits;

/** Calls that the counterparty answers, and that the node then ends. */
@Tag("network")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndedCallTest {
    private static FixSession dialling(ServerSocket venue, boolean resets, String... nodes) throws IOException {
        venue.setSoTimeout(60_000);
        return FixSession.of("called", "4.4", "CALLED")
                .withDial(new FixDial(
                        "127.0.0.1",
                        venue.getLocalPort(),
                        List.of(nodes),
                        null,
                        null,
                        300,
                        1,
                        resets,
                        false,
                        null,
                        null,
                        null,
                        Map.of()));
    }

    @Test
    void anAnswerThatIgnoresTheResetLeavesAGap(@TempDir Path folder) throws Exception {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FixSession session = dialling(port, true, "a1");
            try (FixCluster cluster = new FixCluster(folder, false, List.of(session));
                    RawVenue venue = new RawVenue(port.accept(), session)) {
                venue.await("A");
                venue.send(7, "A", "98=0|108=300|");
                cluster.buyer(session, "A");
                Waits.await(() -> cluster.margin("A").incomplete());
                assertThat(cluster.margin("A").reasons().getFirst().input()).isEqualTo("gap CALLED");
            }
        }
    }

    @Test
    void aNodeThatReachesNoLeaderLeavesTheSessionToAnotherThatDials(@TempDir Path folder) throws Exception {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FixSession session = dialling(port, false, "a1", "b1");
            try (FixCluster cluster = new FixCluster(folder, false, List.of(session));
                    Socket call = port.accept();
                    RawVenue venue = new RawVenue(call, session)) {
                venue.await("A");
                venue.send(1, "A", "98=0|108=300|");
                venue.awaitSaved(2);
                cluster.nodes.values().forEach(Node::close);
                call.setSoTimeout(60_000);
                call.getInputStream().readAllBytes();
                assertThat(call.getInputStream().read()).isNegative();
            }
        }
    }
}
