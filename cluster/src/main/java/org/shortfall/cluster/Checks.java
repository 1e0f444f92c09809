package org.shortfall.cluster;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;

/** Checks on single values. A value read from a file is null when its key is absent. */
final class Checks {
    private static final Pattern NAME = Pattern.compile("[a-z0-9]([a-z0-9-]{0,30}[a-z0-9])?");
    private static final Pattern HOST =
            Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:]+");

    private Checks() {}

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw new InvalidInputException(problem);
        }
    }

    static void name(String what, @Nullable String name) {
        require(name != null, what + " has no name");
        require(
                NAME.matcher(name).matches(),
                what + " '" + name + "' must be named by up to 32 lower-case letters, digits and inner hyphens");
    }

    static void host(String owner, @Nullable String host) {
        require(host != null, owner + " has no host");
        require(
                HOST.matcher(host).matches(),
                owner + " has the host '" + host + "', which is no host name or IP address");
    }

    static void port(String what, int port) {
        require(port >= 1 && port <= 65_535, what + " is " + port + ", outside 1 to 65535");
    }
}
