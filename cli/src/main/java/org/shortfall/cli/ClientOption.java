package org.shortfall.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.ClusterOption;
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

    /** For a command that has none of these options. */
    static ShortfallClient connect(ClusterFolder folder) {
        return ShortfallClient.open(defaultsFor(folder, null));
    }

    /** The token is from the environment, or else the folder's. */
    private static ClientOptions defaultsFor(ClusterFolder folder, @Nullable String site) {
        String token = System.getenv("SHORTFALL_TOKEN");
        return ClientOptions.of(
                folder,
                site == null ? folder.config().sites().getFirst().name() : site,
                token == null ? folder.adminToken() : token);
    }

    ClusterFolder folder() {
        return cluster.open();
    }

    ShortfallClient connect() {
        return ShortfallClient.open(options());
    }

    ClientOptions options() {
        ClientOptions options = defaultsFor(cluster.open(), site).withTimeout(Duration.ofSeconds(timeoutS));
        return site == null ? options : options.pinnedToSite();
    }
}
