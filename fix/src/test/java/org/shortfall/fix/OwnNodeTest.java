package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Fill;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.RequestCodec;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;
import org.shortfall.transport.ClientPort;
import org.shortfall.transport.Connection;
import org.shortfall.transport.NetworkLoop;

@Tag("network")
@Tag("realtime")
class OwnNodeTest {
    private final Set<String> nodesWithTheFill = ConcurrentHashMap.newKeySet();

    /** It answers pings until it is sent the fill, and is then too busy. */
    private Connection.Listener busyNode(NodeConfig node, Connection client) {
        return new Connection.Listener() {
            @Override
            public void onMessage(byte[] message) {
                ByteReader in = new ByteReader(message);
                Request request = RequestCodec.read(in.varint(), in);
                if (request instanceof Request.Submit) {
                    nodesWithTheFill.add(node.name());
                } else if (!nodesWithTheFill.contains(node.name())) {
                    client.send(ResponseCodec.encode(new Response.Pong(System.nanoTime(), 0, true, 0)));
                }
            }

            @Override
            public void onDecoded(Object submit, int sizeBytes) {
                nodesWithTheFill.add(node.name());
            }

            @Override
            public void onClosed(String reason) {}
        };
    }

    @Test
    void aGatewaySendsNoCopiesToOtherSitesWhileItsOwnNodeIsBusy(@TempDir Path path) throws InterruptedException {
        ClusterFolder folder = Provisioner.create(path, Topologies.local(1, Topologies.freeBasePort(), false));
        try (NetworkLoop loop = new NetworkLoop("nodes")) {
            List<ClientPort> ports = folder.config().nodes().stream()
                    .map(node -> ClientPort.listen(folder, node, List.of(loop), client -> busyNode(node, client)))
                    .toList();
            try (ShortfallClient gateway = ShortfallClient.open(
                    ClientOptions.ofNode(folder, folder.config().node("a1")))) {
                var _ = gateway.submit(new Fill("venue", 1, "A", "", "ACME", 1, 1, 1));
                Waits.await(() -> nodesWithTheFill.contains("a1"));
                Thread.sleep(500);
                assertThat(nodesWithTheFill).containsExactly("a1");
            } finally {
                ports.forEach(ClientPort::close);
            }
        }
    }
}
