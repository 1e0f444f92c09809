package org.shortfall.harness.floor;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.harness.wan.WanProxy;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

/** The floor's servers in this process, behind a WAN proxy of their own. */
public final class LocalFloor implements AutoCloseable {
    private final WanProxy wan;
    private final List<FloorServer> servers = new ArrayList<>();

    /** {@code folder} must be new, and on the nodes' disk. */
    public LocalFloor(Path folder, WanProfile profile) throws IOException {
        wan = WanProxy.start(Provisioner.create(folder, Topologies.local(1, Topologies.freeBasePort(), true)), profile);
        for (NodeConfig node : FloorCluster.servers(folder().config())) {
            servers.add(new FloorServer(folder(), node));
        }
    }

    public ClusterFolder folder() {
        return wan.folder();
    }

    @Override
    public void close() throws IOException {
        for (FloorServer server : servers) {
            server.close();
        }
        wan.close();
    }
}
