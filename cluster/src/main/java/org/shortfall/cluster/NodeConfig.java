package org.shortfall.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node: a replica of one shard.
 *
 * @param shard counted from 1
 * @param data its data folder, if not {@code data/NAME} in the cluster's folder
 */
public record NodeConfig(
        String name,
        String site,
        int shard,
        String host,
        int peerPort,
        int clientPort,
        int httpPort,
        int fixPort,
        @Nullable String data)
        implements VoterConfig {

    public NodeConfig {
        Checks.name("node", name);
        Checks.name("node " + name + "'s site", site);
        Checks.require(shard >= 1, "node " + name + " needs a shard number of 1 or more");
        Checks.host("node " + name, host);
        Checks.port("node " + name + "'s peer_port", peerPort);
        Checks.port("node " + name + "'s client_port", clientPort);
        Checks.port("node " + name + "'s http_port", httpPort);
        Checks.port("node " + name + "'s fix_port", fixPort);
    }

    public Address clientAddress() {
        return new Address(host, clientPort);
    }

    public Address httpAddress() {
        return new Address(host, httpPort);
    }

    @Override
    public List<Address> addresses() {
        return List.of(peerAddress(), clientAddress(), httpAddress(), new Address(host, fixPort));
    }
}
