package org.shortfall.cluster;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the cluster calls a FIX counterparty. Files are named by their paths from the cluster's folder, and only the
 * nodes that dial need them.
 *
 * @param nodes those that dial. Most counterparties admit one at a time, and the others keep trying
 * @param passwordFile the password is kept apart, since clients are given the cluster's configuration
 * @param resetOnLogon whether each Logon starts a new sequence, which gives up whatever was sent meanwhile
 * @param tls if the file leaves it out, true unless the host is loopback
 * @param caFile the authorities to trust, in PEM, if not the JDK's
 * @param certificateFile the client's certificate, in PEM, if the counterparty asks for one
 * @param tags more fields. A header's field goes in every message, and any other in the Logon
 */
public record FixDial(
        String host,
        int port,
        List<String> nodes,
        @Nullable String username,
        @Nullable String passwordFile,
        Integer heartbeatSeconds,
        Integer reconnectSeconds,
        boolean resetOnLogon,
        Boolean tls,
        @Nullable String caFile,
        @Nullable String certificateFile,
        @Nullable String keyFile,
        Map<Integer, String> tags) {
    public static final int DEFAULT_HEARTBEAT_SECONDS = 30;
    public static final int DEFAULT_RECONNECT_SECONDS = 5;

    private static final Set<Integer> TAGS_OF_THE_SESSION = Set.of(8, 9, 10, 34, 35, 43, 49, 52, 56, 108, 122, 141);

    public FixDial {
        Checks.host("a FIX session's dial", host);
        String label = "the FIX session that dials " + host;
        Checks.port("the port of " + label, port);
        Checks.require(nodes != null && !nodes.isEmpty(), label + " needs nodes, to say which ones dial");
        nodes = List.copyOf(nodes);
        heartbeatSeconds = requireNonNullElse(heartbeatSeconds, DEFAULT_HEARTBEAT_SECONDS);
        reconnectSeconds = requireNonNullElse(reconnectSeconds, DEFAULT_RECONNECT_SECONDS);
        tls = requireNonNullElse(tls, tlsByDefault(host, port));
        Checks.require(heartbeatSeconds > 0, label + " needs a positive heartbeat_seconds");
        Checks.require(reconnectSeconds > 0, label + " needs a positive reconnect_seconds");
        Checks.require(tls || (caFile == null && certificateFile == null), label + " names certificates, but not tls");
        Checks.require(
                (certificateFile == null) == (keyFile == null),
                label + " needs both certificate_file and key_file, or neither");
        Checks.require(username == null || isValue(username), label + " has an empty or unprintable username");
        tags = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(tags, Map.of())));
        tags.forEach((tag, value) -> {
            Checks.require(tag > 0 && !TAGS_OF_THE_SESSION.contains(tag), label + " can't set tag " + tag);
            Checks.require(isValue(value), label + " has an empty or unprintable value for tag " + tag);
        });
    }

    /** A password and fills cross a network in clear only if the operator says so. */
    public static boolean tlsByDefault(String host, int port) {
        return !new Address(host, port).isLoopback();
    }

    /** Whether a field can hold the text. */
    public static boolean isValue(String text) {
        return text.matches("[ -~]+");
    }
}
