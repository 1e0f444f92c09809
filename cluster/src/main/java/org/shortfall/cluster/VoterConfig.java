package org.shortfall.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process that votes in one shard: a node, which is a full replica, or a witness. */
public sealed interface VoterConfig permits NodeConfig, WitnessConfig {
    String name();

    String site();

    /** Counted from 1. */
    int shard();

    String host();

    int peerPort();

    /** Its data folder, if not {@code data/NAME} in the cluster's folder. */
    @Nullable
    String data();

    /** All that it listens on. */
    List<Address> addresses();

    default Address peerAddress() {
        return new Address(host(), peerPort());
    }

    /** Where to listen on one of its ports: on loopback for a loopback host, otherwise on every interface. */
    default Address listenAddress(int port) {
        return new Address(peerAddress().isLoopback() ? host() : "0.0.0.0", port);
    }
}
