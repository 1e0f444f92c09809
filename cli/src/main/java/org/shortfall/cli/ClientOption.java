package org.shortfall.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command reaches a running cluster. */
final class ClientOption {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(names = "--site", paramLabel = "S", description = "Use only this site. Default: any that answers.")
    private @Nullable String site;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for each reply. Default: ${DEFAULT-VALUE}.")
    private int timeoutS = (int) ClientOptions.DEFAULT_TIMEOUT.toSeconds();

    /** A command's own client for a cluster, with the token from the environment or else the folder's. */
    static ClientOptions defaultsFor(ClusterFolder folder, @Nullable String site) {
        String token = System.getenv("SHORTFALL_TOKEN");
        return ClientOptions.of(
                folder,
                site == null ? folder.config().sites().getFirst().name() : site,
                token == null ? folder.adminToken() : token);
    }

    ShortfallClient connect() {
        ClientOptions options = defaultsFor(cluster.open(), site).withTimeout(Duration.ofSeconds(timeoutS));
        return ShortfallClient.open(site == null ? options : options.pinnedToSite());
    }
}
