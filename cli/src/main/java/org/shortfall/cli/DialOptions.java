package org.shortfall.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.model.InvalidInputException;
import picocli.CommandLine.Option;

/** The options of {@code fix-session} that make the cluster the initiator. */
final class DialOptions {
    @Option(names = "--host", required = true, paramLabel = "HOST", description = "The counterparty's.")
    private String host;

    @Option(names = "--port", required = true, paramLabel = "PORT", description = "The counterparty's.")
    private int port;

    @Option(names = "--nodes", split = ",", paramLabel = "NODE", description = "Those that dial. Default: the first.")
    private List<String> nodes = new ArrayList<>();

    @Option(names = "--username", paramLabel = "NAME", description = "For tag 553.")
    private @Nullable String username;

    @Option(names = "--password-file", paramLabel = "FILE", description = "Holds the password.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--heartbeat",
            paramLabel = "SECONDS",
            description = "Default: " + FixDial.DEFAULT_HEARTBEAT_SECONDS + ".")
    private int heartbeat = FixDial.DEFAULT_HEARTBEAT_SECONDS;

    @Option(
            names = "--reconnect",
            paramLabel = "SECONDS",
            description = "Default: " + FixDial.DEFAULT_RECONNECT_SECONDS + ".")
    private int reconnect = FixDial.DEFAULT_RECONNECT_SECONDS;

    @Option(names = "--reset-on-logon", description = "Send tag 141, which gives up what was sent while disconnected.")
    private boolean resetOnLogon;

    @Option(
            names = "--tls",
            negatable = true,
            description = "Speak TLS. Default: unless the host is this one's loopback.")
    private @Nullable Boolean tls;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "The authorities to trust, in PEM. Default: the JDK's.")
    private @Nullable Path caFile;

    @Option(names = "--certificate-file", paramLabel = "FILE", description = "The client's certificate, in PEM.")
    private @Nullable Path certificateFile;

    @Option(names = "--key-file", paramLabel = "FILE", description = "Its key, in PKCS #8 PEM.")
    private @Nullable Path keyFile;

    @Option(
            names = "--tag",
            paramLabel = "TAG=VALUE",
            description = "A field for each header, such as 57, or else for the Logon.")
    private Map<Integer, String> tags = new HashMap<>();

    FixDial toDial(ClusterFolder folder) {
        return new FixDial(
                host,
                port,
                nodes.isEmpty() ? List.of(folder.config().nodes().getFirst().name()) : nodes,
                username,
                fromFolder(folder, passwordFile),
                heartbeat,
                reconnect,
                resetOnLogon,
                tls != null ? tls : FixDial.tlsByDefault(host, port),
                fromFolder(folder, caFile),
                fromFolder(folder, certificateFile),
                fromFolder(folder, keyFile),
                tags);
    }

    /** A file inside the cluster's folder is named from there, so that the folder can be copied to the nodes. */
    private static @Nullable String fromFolder(ClusterFolder folder, @Nullable Path file) {
        if (file == null) {
            return null;
        }
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException(file + " does not exist");
        }
        Path root = folder.path().toAbsolutePath().normalize();
        Path absolute = file.toAbsolutePath().normalize();
        return (absolute.startsWith(root) ? root.relativize(absolute) : absolute).toString();
    }
}
