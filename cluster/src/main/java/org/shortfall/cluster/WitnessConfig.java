package org.shortfall.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A witness: a voter that holds only its shard's journal, and has no clients. */
public record WitnessConfig(
        String name,
        String site,
        int shard,
        String host,
        int peerPort,
        @Nullable String data) implements VoterConfig {
    public static final int PER_SITE = 2;

    public WitnessConfig {
        Checks.name("witness", name);
        Checks.name("witness " + name + "'s site", site);
        Checks.require(shard >= 1, "witness " + name + " needs a shard number of 1 or more");
        Checks.host("witness " + name, host);
        Checks.port("witness " + name + "'s peer_port", peerPort);
    }

    /** The name of a shard's first or second witness at a site. */
    public static String defaultName(String site, int shard, long number) {
        return site + shard + "-w" + number;
    }

    @Override
    public List<Address> addresses() {
        return List.of(peerAddress());
    }
}
