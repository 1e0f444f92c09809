package org.shortfall.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.InvalidInputException;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Create a cluster, on this machine or for real hosts.")
final class InitCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
    private Path path;

    @Option(names = "--local", description = "Three sites, a, b and c, on loopback.")
    private boolean local;

    @Option(names = "--shards", paramLabel = "N", description = "With --local: how many shards. Default: 1.")
    private @Nullable Integer shards;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "With --local: the first of 100 ports. Default: " + Topologies.DEFAULT_BASE_PORT + ".")
    private @Nullable Integer basePort;

    @Option(
            names = "--witnesses",
            description = "With --local: add two witnesses at each site, so that each shard has nine voters.")
    private boolean witnesses;

    @Option(names = "--topology", paramLabel = "FILE", description = "The sites and hosts of a real cluster.")
    private @Nullable Path topology;

    @Override
    protected void run() {
        ClusterFolder folder = Provisioner.create(path, config());
        for (VoterConfig node : folder.config().voters()) {
            Node.initialise(folder, node);
        }
        out().printf(
                        "Created a cluster of %d nodes%s in %s, with its API token in %s%n",
                        folder.config().nodes().size(),
                        folder.config().hasWitnesses()
                                ? " and " + folder.config().witnesses().size() + " witnesses"
                                : "",
                        path,
                        folder.adminTokenFile());
        out().println(
                        local
                                ? "Start it with: shortfall up --cluster " + path
                                : "Give each host " + ClusterFolder.CONFIG_FILE
                                        + ", node.token, tls/ca.crt, and its own tls/nodes/NAME.*, jvm/NAME.options and data/NAME, then run:"
                                        + " shortfall node NAME --cluster DIR");
    }

    private ClusterConfig config() {
        if (local == (topology != null)) {
            throw new InvalidInputException("give either --local or --topology FILE");
        }
        if (topology == null) {
            ClusterConfig config = Topologies.local(
                    shards == null ? 1 : shards, basePort == null ? Topologies.DEFAULT_BASE_PORT : basePort, false);
            return witnesses ? Topologies.withLocalWitnesses(config) : config;
        }
        if (shards != null || basePort != null) {
            throw new InvalidInputException("--shards and --base-port go with --local; a topology file sets its own");
        }
        if (witnesses) {
            throw new InvalidInputException(
                    "--witnesses goes with --local; a topology file lists its own [[witnesses]]");
        }
        return Topologies.read(topology);
    }
}
